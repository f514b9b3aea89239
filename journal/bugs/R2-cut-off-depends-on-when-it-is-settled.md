# One cut-off gave two statements, or none

**Found by** a tester of the record (a model). A2's fix brought the second.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A payment that needed a liar's hidden vote was in a statement, until a paused validator woke and voted. | The archives then made its receipt from logged votes, of which one was late. | If some vote is in no log, a receipt has the earliest quorum. | `a_late_vote_does_not_make_a_receipt_later_than_the_one_that_was_handed_in` |
| An old cancel with four yeses of six made every cut-off fail while either other validator was away. | A short log counted as a possible yes for ever, and a contested cancel has no proof. | A log that is known past a cancel's deadline does not count. | `a_cancel_that_lacks_a_vote_holds_up_no_cut_off_once_every_log_has_passed_its_deadline` |

**Cost.** The register keeps the deadline of each cancel that lacks a quorum. For one that an earlier release entered, it assumes the longest, an hour.
A receipt that has a hidden vote is not packed.

**What remains.** A timely vote that is only on the other side of a fork can still be displaced by a late one. That was only read, not run.
