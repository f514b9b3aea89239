# A liar's votes for future seals fill an archive's journal

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** By reading, and then in a test of the writer. A validator signs vote after vote for one confirmed payment, each for another seal far ahead of its log, and
posts each in a receipt. After 200 the journal still grows. No answer is wrong, but the disk fills as fast as the archive takes receipts.

**Cause.** A posted vote that is ahead of its log is journaled, to be compared when the log gets there. Nothing limits how many of one validator's wait, and its log need never get there.

**Fix.** The journal keeps such votes together with their payment, and only a validator's first for each payment. A later one that says the same is dropped. One that says anything else
makes a `double_vote` with the first, which is kept as evidence once. No vote of an honest validator is dropped, and the votes that count towards a quorum are kept elsewhere.

**Tests.** `a_liars_votes_for_ever_new_future_seals_are_not_all_journaled`, which was expected to fail, and
`the_first_future_vote_is_held_against_later_ones_and_against_the_log_across_a_restart`.

**Cost.** The journal's entry has changed, and is longer by a payment and its places. The index has one more table, with a row for each such entry.

**What remains.** A liar can still have one vote kept for each confirmed payment, by posting a whole receipt for each. That is bounded by the network's history. It cannot be less
without giving up evidence, since any one of those votes may be the one that its log will contradict.
