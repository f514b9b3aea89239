# H7. One liar took gigabytes of every reader's and archive's memory

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** 70 MB of answers pinned a gigabyte in `follow` and in an archive. Large records took `follow --memory-mib 64` to 1,500 MiB in half a minute.

**Cause.** Queues counted messages, after decoding, and some lists decode to 16 or 190 times their length. A record was charged to its first bundle, without its exclusions, and kept by its last.

**Fix.** Refusals, holes, heads and an archive's bodies are bounded while they are decoded. Each link's queue is bounded in bytes, and a frame is decoded only once it has room. Records weigh their bytes while they wait for
bodies, and each validator's loss notices have a bound. In the view, each vote is charged to its own bundle. Each validator's records have a share of memory, counted until their last vote goes, and beyond it votes are copied out with their Merkle paths.

**Tests.** `an_answer_has_no_more_refusals_than_a_bundle_has_payments_and_few_holes_in_each`, `an_archive_cannot_fill_a_frame_with_empty_heads_or_bodies`, `a_frame_is_not_decoded_until_there_is_room_for_its_bytes` and
`small_bundles_keep_no_more_of_a_liars_large_records_than_its_share`. `a_liars_notices_are_bounded_and_push_out_neither_its_earliest_nor_anothers` fails without the bound on loss notices. `reader/liar-pins-a-gigabyte` now ends at 21 and 26 MiB, and `reader/liar-exhausts-follow` at 27 MiB.

**Cost.** One more allocation for each record, which was not timed at the peak. Longer lists than honest nodes send are now malformed.

**What remains.** What waits in links and for bodies is bounded, at some megabytes for each liar, but is not counted in `--memory-mib`.
