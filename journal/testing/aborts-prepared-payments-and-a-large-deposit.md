# Aborts, prepared payments and a large deposit

A tester read [six small fixes](clients-with-floors-and-overlapping-calls.md#leads) to the SDK and to `wallet accept`, and tried to break them. Every run was on six validators, with unchanged programs.

## Found

**A restored bank refuses to repeat a deposit near 2⁶³.** An account got a deposit of 2⁶³ − 1, and then a payment of 13. Its bank lost both disks, credited the payment
again, and refused the repeated deposit with `deposit_too_large`, which left a limit of 13. The ceiling counts credits and releases, and a restore brings those before the deposits.
`money/large-deposit-after-a-restore` showed it in three runs of three, and its control passed.

## Held

- **Random calls.** Four SDK wallets paid, prepared, cancelled and aborted in calls that overlapped, and were often closed in the middle. Their journals were opened with and without a symbolic link,
  and were rolled back, copied or lost. In one of four runs, gateways, archives and a validator were killed or paused. In 952 rounds, with 2,458 confirmed payments, no bill was paid twice, and every final balance
  agreed with the archive. No new bill was paid for a signal that was aborted already, no journal had two locks, and no call hung.
- **Prepared payments.** None that its owner withheld was confirmed. Every request's body was searched for them, and one was sent to a gateway once, while the wallet still called it pending.
  The wallet does that on purpose when a rival has closed the range. That is the likely cause, but the run did not record it.
- **An abort just as a bill's turn comes.** One of five waiting bills was aborted at 24 different moments after the receipt before it. Twice that met the new check. Each bill was then paid once, and the balance was right.
- **`wallet accept` beside another till.** Receipts that were accepted three times at once were shown and credited once. One hung archive cost no time, two brought the warning, and a spoiled receipt was refused.

Filling holes through the gateway that named them was only read. No run had a liar.

## Leads

Each of these was seen, and none lost money.

- `pay` with a signal that is aborted already still sends that bill's payment if it was prepared before, and throws the signal's reason.
- `fate` of a prepared payment on a closed wallet throws `EBADF`, and not `closed`. After that the closed wallet gives no saved receipt either.
- `closed` has no payment's id and says not to retry, whether or not the payment was saved. A caller with no reference has to look in `payments`.
