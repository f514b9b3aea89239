# AD1. After a skip, a payment to a treasury does not go back

**Found by** a tester of the bank (a model).

**How it showed.** A bank that had paid back payments to its treasury lost both disks and the history, and was restored with a skip. A new payment of 500 to the treasury had not gone back after 26 s.

**Cause.** A treasury's pay-backs are on the line of the bank's second account. A skip moved only the treasury's line, so the next pay-back began at 0, as a rival of the lost ones, and could never be confirmed.

**Fix.** A skip moves both lines to the same point, and raises the second account's limit to it. No payment from before the restore's end goes back, so none goes back twice.
The rule that an address pays nothing back beyond 2⁶⁰ no longer binds that account, since 17 skips would pass it.

**Weighed.** `count_paid_back` was the suspect, but it needs a `went-back:` deposit for each lost pay-back, and the bank's own accounts take no deposits. It would also miss attempts that had died.

**Test.** `a_payment_to_the_treasury_goes_back_once_however_many_pay_backs_were_skipped` in `crates/bank`.

**What stays.** A payment to the treasury from before the restore's end stays with the bank, since nothing shows whether it went back. Lost pay-backs that come to over 2⁵⁶ would still block the line.
