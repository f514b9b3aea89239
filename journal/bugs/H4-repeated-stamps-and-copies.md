# H4. One liar stalled or filled every archive, with repeated stamps or copies

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A few megabytes of repeated stamps delayed every credit by 20 s. After 18,000 copies of one payment, a half-delivered payment
was not completed in 30 s. Padded records filled the journal at 70 MB a second.

**Cause.** Each repeated stamp went through every position of that validator's earlier ballots. The review of each copy read all the others.
Records had no budget.

**Fix.** A tally keeps, for a validator that stamps again, a bitmap of what it has not voted for. The budget for records belongs to the follower, and is described with the reader's bugs.

At first a review only passed over a double voter's copies, and every question about the payment still read them all. Now the first review that gathers them takes the evidence, and
*sets aside* every copy that has no validator's first vote: its row leaves the index. Only first votes count, so no answer changes. A valid copy is always kept, and so is a posted receipt.
A copy that gains a new vote comes back with all its votes. No copy with an honest vote is ever set aside, so the marks that keep a payment from being announced twice stay where they are needed.
That leaves a payment at most n + 2 copies, and those that await review.

**Tests.** `the_work_of_a_history_does_not_grow_with_a_liars_copies`, which was expected to fail; `a_double_voters_copies_are_not_gathered_for_each_other_and_its_vote_still_counts`;
`a_copy_that_was_set_aside_counts_again_with_a_new_vote_and_not_with_a_repeated_stamp`; `forged_copies_are_set_aside_too_but_never_the_only_valid_one`; and
`a_removed_row_is_gone_from_every_layer_until_it_is_added_again`. The bitmap changes only the time taken, so only
its script shows it. `bank/repeated-stamps` and `bank/liars-copies` went from BUG to ok, and `bank/journal-filled-by-a-liar` is ok.

**Cost.** An outcome in the journal has one more field. A forged copy that is set aside before its own review gives no `invalid_vote`, but its voter is convicted of a `double_vote`.

**What remains.** A question reads the copies that have come since the last review, which is 200 ms ago unless reviews are behind. Each copy still takes its room in the journal and up to one
signature check, within the liars' budgets. A row that a checkpoint saved before its review leaves a marker on disk, which a search steps over until the index's files are merged.
