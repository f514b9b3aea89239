# H18. One liar bloated the books, and made audits quadratic

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A statement of one payment left 398 MB of a liar's padding in the books. Bundles that a liar stamped one payment at a time cost an audit fifty times the usual.

**Cause.** Only time limited what was copied of a log. The audit decoded all of a bundle's stamps for each of its payments.

**Fix.** One settlement adds to a log at most 16 MiB of records, or four times what each of the β + 1 logs that grew most has added, since one of those is honest. The next goes on from there.
Where a bundle's stamps are piecemeal, the audit keeps for each payment only each validator's first two votes.

The first fix left the bodies limited only by time. They now have the same limit, counted for the log that fetches them, plus 256 KiB for each second that β + 1 logs have advanced.
That is what readers and archives take of one log's lone bundles. Customers can make an honest validator stamp nearly as much, so a lower limit would let them hold honest logs back.
The script showed that a log's very first record has the time zero, which at first made the allowance endless. The test now has such records.

**Tests.** `the_bodies_that_one_log_adds_in_one_extension_are_limited_and_the_next_goes_on`, which failed before, and
`no_limit_on_bodies_holds_back_a_named_cut_a_busy_network_or_what_customers_can_make_one_log_stamp`. `reader/liar-bloats-the-books-with-bodies` went from BUG to ok.
`a_log_grows_in_one_extension_by_little_more_than_an_honest_one`; `votes_cast_one_stamp_at_a_time_count_and_convict_like_any_others` checks the answers and not the cost.
`reader/liar-bloats-the-books` and `reader/liar-makes-audits-quadratic`: BUG before, ok after.

**Cost.** On a quiet network an honest log that is far longer than the rest takes several settlements to catch up. Meanwhile a payment that needs its vote is settled by receipt.

**What remains.** A liar can still add what a customer can make an honest validator add, 256 KiB for each second, as it can to every archive.
