# Paying back what is sent to an account that is not open

**Problem.** A payment to an address that its bank has never opened was confirmed, credited, and then waited for ever. The bank has no key
for that account, so it cannot spend from it. It must pay from elsewhere, exactly once, whatever it forgets. The choices below were
made by reasoning; only the chosen ones were built.

## Which account pays

| Option | |
|---|---|
| One account of the bank's, with a wallet | A wallet avoids paying twice by restoring itself from the archives, so it is as good as their history. One payment of 2⁶⁴ − 1 fills its line. |
| One account, with offsets given out in the journal | No wallet is needed. But a bank whose two disks are both put back reads its feed in another order, gives out other offsets, and pays twice. |
| An account for each pay-back, its key a hash of the bank's key and the original's id | Chosen. Its allowance is the amount, so validators confirm one payment from it at most, and the bank need remember nothing. |

The price is that every validator keeps one more account for each pay-back, and a payer can cause them for free, since the money comes
back. So a bank sends at most 16 a second, which is 1.4 million a day. They are queued by payer, and a round never stays with the payer
of the last, so a flood from one account delays only that account. A flood from many delays everyone's.

## When a bank may say that an account is not open

The first design paid back whatever the books did not know. A bank that had lost both copies of its journal would then have read the
whole history, found no account open, and paid back everything that its customers had ever received, with no way to undo it. Now the
journal says when it was made, and earlier payments are credited as before. The end-to-end test does just that.

A day's grace before paying back would cover old backups too, but it is a timer, it needs a credit to be reversed, and a payer who
mistyped wants the money now.

**Left.** If both copies are put back from a backup, an account opened since then is unknown, and its payments are paid back, though its
holder may have spent them. Nothing on either disk can tell that from an outage. The operator is told to start such a bank with `pay_back = false`.
The lab sets the same key, since its fleet signs its own allowances and opens no accounts.
