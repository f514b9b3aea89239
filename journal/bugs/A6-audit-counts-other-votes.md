# A6. `audit` and `settle` disagreed with readers about the same logs

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A liar stamped a copy of a payment whose payer's signature was garbage, and four honest validators stamped the true one.
Readers and archives called it confirmed, so nobody sent it on. The audit called it pending for ever, and a statement at that cut left it out.

**Cause.** Receipts, readers and archives count votes by payment id. The audit and the books judged each copy alone, and dropped the votes on a forged one.

**Fix.** One rule: a payment is valid once any copy of it is, and then every vote for its id counts. The audit also looks at copies that every stamp
leaves out, as readers do. The books remember votes on forged copies between statements, and count them when a valid copy gets a vote.
The black box's own reading of the logs follows the same rule.

**Tests.** `readers_archives_audits_and_statements_reach_the_same_verdicts_whatever_liars_log` gives 60 generated histories with liars to the real view, archive
writer, audit and books, and compares each payment's fate, votes and timestamp. It failed at its first seed before the fix.
`a_vote_on_a_forged_copy_counts_once_a_true_copy_is_stamped` has the votes in two statements. `reader/audit-disagrees-with-readers`: BUG before, ok after.

**Cost.** An audit and a settlement check the signatures of refused payments too. A liar's forgeries take a row each in `books/index`.

**What remains.** Three differences, none of them between *confirmed* and *dead*. A reader goes on past a broken link in a liar's log, and a cut cannot, so a payment
that needs such a vote is pending in an audit, and is settled by its receipt. A reader that has said *contested* does not go back to *pending* when a liar votes
for both sides. A reader can call a payment dead that has no vote, and an audit does not list one.
