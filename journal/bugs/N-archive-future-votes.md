# A liar's votes for future seals fill an archive's journal

Status: open

**How it showed.** By reading, and then in a test of the writer. A validator signs vote after vote for one confirmed payment, each for another seal far ahead of its log, and
posts each in a receipt. After 200 the journal still grows. No answer is wrong, but the disk fills as fast as the archive takes receipts.

**Cause.** A posted vote that is ahead of its log is journaled, to be compared when the log gets there. Nothing limits how many of one validator's wait, and its log need never get there.

**Fix.** None. The likely one takes a validator's second vote for a payment as evidence at once, and awaits no more votes of a validator that it has evidence against. That changes
which evidence an archive keeps, and still leaves one vote for each payment, so it was not made in haste.

**Tests.** `a_liars_votes_for_ever_new_future_seals_are_not_all_journaled` is expected to fail.

**Cost.** None.

**What remains.** All of it. It needs a validator's key, and each entry is signed by that key.
