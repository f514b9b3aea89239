# H18. One liar bloated the books, and made audits quadratic

Status: partly fixed

**How it showed.** A statement of one payment left 398 MB of a liar's padding in the books. Bundles that a liar stamped one payment at a time cost an audit fifty times the usual.

**Cause.** Only time limited what was copied of a log. The audit decoded all of a bundle's stamps for each of its payments.

**Fix.** One settlement adds to a log at most 16 MiB of records, or four times what each of the β + 1 logs that grew most has added, since one of those is honest. The next goes on from there.
Where a bundle's stamps are piecemeal, the audit keeps for each payment only each validator's first two votes.

**Tests.** `a_log_grows_in_one_extension_by_little_more_than_an_honest_one`; `votes_cast_one_stamp_at_a_time_count_and_convict_like_any_others` checks the answers and not the cost.
`reader/liar-bloats-the-books` and `reader/liar-makes-audits-quadratic`: BUG before, ok after.

**Cost.** On a quiet network an honest log that is far longer than the rest takes several settlements to catch up. Meanwhile a payment that needs its vote is settled by receipt.

**What remains.** The bodies that a liar stamps are still limited only by time, 15 s or twice what the quorum took. `reader/liar-bloats-the-books-with-bodies` shows it.
