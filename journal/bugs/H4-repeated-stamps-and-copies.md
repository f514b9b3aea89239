# H4. One liar stalled or filled every archive, with repeated stamps or copies

Status: partly fixed

**How it showed.** A few megabytes of repeated stamps delayed every credit by 20 s. After 18,000 copies of one payment, a half-delivered payment
was not completed in 30 s. Padded records filled the journal at 70 MB a second.

**Cause.** Each repeated stamp went through every position of that validator's earlier ballots. The review of each copy read all the others.
Records had no budget.

**Fix.** A tally keeps, for a validator that stamps again, a bitmap of what it has not voted for. A review passes over a copy of a payment that
has more than eight, if only proven double voters have voted in it. Those votes still count when any other copy is reviewed. The budget for
records belongs to the follower, and is described with the reader's bugs.

**Tests.** `a_double_voters_copies_are_not_gathered_for_each_other_and_its_vote_still_counts`. The bitmap changes only the time taken, so only
its script shows it. `bank/repeated-stamps` and `bank/liars-copies` went from BUG to ok, and `bank/journal-filled-by-a-liar` is ok.

**Cost.** A payment whose only votes are a double voter's, in many copies, is not sent again, nor reported as dead.

**What remains.** A question about such a payment still reads every copy, and each copy still costs the writer a signature check. One liar is
enough, and no checkpoint removes the copies. `the_work_of_a_history_does_not_grow_with_a_liars_copies` is expected to fail: listing ten payments
counts 231 rows of work with 20 copies, and 2,211 with 200. Only the liars' budgets bound how fast that grows. How long it takes them to make a
restore give up was not measured.

No fix was tried. One would be to index a validator's vote for a payment only in the first two copies, which are enough for its vote and for the
evidence against it. The marking of copies, which keeps a payment from being announced twice, reads the same rows and would have to be argued again.
