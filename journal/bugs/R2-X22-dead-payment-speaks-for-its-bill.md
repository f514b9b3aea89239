# A paid bill was called unpaid beside its dead payment

- **Found by:** a tester of the clients (a model).
- **How it showed:** `wallet cancel`, `resume`, `proof` and `list` said "not paid, and never will be; the bill can be paid again", though another payment had paid it.
- **Cause:** the words for one payment's state spoke of its bill.
- **Fix:** they speak only of that payment, and say that another may have paid the bill. Only `pay` and `refund`, which ask the archives, say more.
- **Test:** `a_cancel_that_wins_without_a_quorum_is_counted_once`.
