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

**What remains.** A question about such a payment still reads every copy, and each copy still costs the writer a signature check. Many liars at
their full budgets were not tried.
