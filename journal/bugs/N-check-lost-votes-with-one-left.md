# A final payment with lost votes and one vote left is never settled

Status: fixed

**Found by.** The promise check, in which `reader/lost-payment-is-never-settled` failed five times of five.

**How it showed.** A bundle rotted on both disks of its five voters. The payee posted the receipt, and the archives had the sixth validator stamp the payment. Twenty statements then left it out with no
warning, and the audit called it pending. So sending receipts' payments again had undone [the fix of L7](L7-lost-body-never-settled.md).

**Cause.** `settle` asks the archives about a payment once it has waited a second, and takes its age from its votes. One vote is too few to give an age, so it never seemed old. `audit` asked only about payments that lacked at most β votes.

**Fix.** Both ask about every payment that more than β loss notices name, whatever votes are left. A receipt has too many honest votes to be missed by both rules.

**Tests.** `a_payment_with_lost_votes_is_asked_about_whether_or_not_one_vote_is_left`, and the script above.
The test fails without the fix in `audit`, and also without that in `settle`.

**Cost.** An audit asks the archives one question for each such payment.
