# An upgraded wallet called a confirmed payment dead

**Found by** a tester of the operator's tools (a model).

**How it showed.** The network had lost history with one of the wallet's payments. A later payment timed out, and was confirmed. After the upgrade the wallet called it dead, and the payee got 1,300 for bills of 900.

**Cause.** The wallet compared sums. Its receipt for the lost payment, which the bank had not counted, stood in for the one that it lacked. A backup could miss a whole bill in the same way.

**Fix.** Wallets in both languages look each pending payment up, and end it only with a receipt or on the word of most archives. The bank says `lost_history_before` if its closing may lack payments.
Then, or if its own receipts come to more than `paid_before`, a wallet reads most archives' old receipts before it takes its first allowance.

**Test.** `test_a_total_that_lacks_lost_history_lets_no_bill_be_paid_again` in `upgrade/test_mishaps.py`. `neither_a_sum_nor_a_deposit_ends_a_payment` in `crates/payer/tests/decisions`.

**Cost.** The bill of an old pending payment waits for most archives. A bank that the first release of format 2 upgraded does not know that history was lost,
until its operator adds the line `{"lost_history":true}` to its opening orders. Without it, a backup whose receipts come to exactly `paid_before` can still lack a bill.
