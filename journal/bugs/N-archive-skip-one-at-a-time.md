# A salvage never skipped damage that the serving archives shared

Status: fixed

**Found by.** A tester of the operators' procedures, and a tester of the core.

**How it showed.** One bundle was damaged in every archive, and pruned. One archive was salvaged with `skip_lost_history`, as the guide says. It skipped nothing, and never served again.

**Cause.** The others answered `FirstHeld` from their indexes, so they offered records that were damaged, or whose bundle was.

**Fix.** `FirstHeld` leaves out a record that does not read back, and an archive says that it lacks a damaged bundle, where it used to hang up. It still offers a record whose bundle it lacks,
since the bundle may be whole elsewhere. The archive that would skip fetches that record, and passes over it only if it lacks one of its bundles and every other archive says so too.

A salvage now also offers and serves the whole records that wait for a bundle. Before, of two salvages that were whole only together, one could skip what the other was about to give.

**Tests.** `a_salvage_skips_records_that_a_serving_archive_has_damaged_too`, `a_salvage_skips_only_the_bundle_that_a_serving_archive_has_damaged_too` and
`no_record_is_skipped_that_waits_in_another_salvage_for_this_archives_bundle`. The script is `money/skip-one-archive-at-a-time`.

**Cost.** While a log is stuck and may be skipped, its next records and their bundles are asked for again every second. A salvage keeps in memory the records that lack a bundle.

**What remains.** A sector that cannot be read at all is not an answer, so nothing is skipped while another archive fails in that way on the same entry.
