# A restored bank refused to repeat a deposit near 2⁶³

Status: fixed

**Found by.** A tester of the operator's tools, by reading. Another showed it.

**How it showed.** An account had a deposit of 2⁶³ − 1 and was paid 13. After its bank had lost both disks, the repeated deposit was `deposit_too_large`, and the limit stayed at 13.

**Cause.** The ceiling counted credits too, and a restore counts every credit before the deposits.

**Fix.** The ceiling is on an account's deposits alone. That allows no total that the other order did not.
A tester of that fix found that it took a deposit which the end of the line cut short, after cancels of absurd sums. That is refused again.

**Tests.** `bank: a_deposit_fits_whether_a_credit_comes_before_it_or_after` and `money/large-deposit-after-a-restore`;
`no_deposit_is_taken_that_the_end_of_the_line_would_cut_short` and `wallet/deposit-beyond-the-line`.

**Cost.** None.
