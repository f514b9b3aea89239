# The manual and the changelog gave two orders of upgrade

- **Found by:** a reader of the changelog (a model).
- **How it showed:** the manual put archives before banks, and the changelog put banks before archives.
- **Cause:** [the new form of `undecided`](R3-open-cancels-stop-all-balances-for-good.md) reversed the order. A new bank reads both forms, and an old one only its own.
- **Fix:** both give one order: witnesses and validators, gateways, banks, archives, delivery nodes, wallets and tills.
- **Check:** a closed network of `2d09edc7` with six validators, three archives and two banks was upgraded in that order. After each step, for 7 s, three wallets paid while two operators read the payee's balance. Then a till sold, and a deposit, a freeze and an unfreeze were made.
  All 1,692 payments and 976 reads succeeded, and no balance lacked a payment that had been reported.
  That proved little, since archives before banks passed too. A payment is seldom undecided while every log is held. With one validator down and six readers, this order answered all 1,324 payments and 2,811 reads, and the other refused 6 of 469 reads with 503 while the old banks faced new archives.
  CI has no such test, since it needs the older programs.
