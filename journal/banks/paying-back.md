# Paying back what is sent to an account that is not open

Superseded in part by [the treasury](treasury.md): a bank now pays back from the address that was paid.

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

## A bank that has forgotten what it did

That design still made money in two ways, which a hostile review reasoned out and two tests then showed. An account was paid 7 before it was opened, and 3 after.
With both copies lost, the bank gave it 10. With both from a backup, it gave it nothing and paid the 3 back, though its holder could have spent them.

Both are one fault: the bank decided again what it had decided before. Now a journal that is new, or of which both folders are copies, records the time at which it resumed.
The bank starts no pay-back for a payment from before that time. It credits one only when every archive has caught up and shows nothing from its pay-back's account.
One archive that shows the signed pay-back is enough to post it as paid back.

At first a bank with `pay_back = false` did not ask, and so gave the same account 10 again if the option was turned off for the restore. A lost journal cannot say
what the option was, so now every bank asks. One that never paid back therefore waits for every archive too.

| Option | Why not |
|---|---|
| Hold the payment for the operator | After a total loss, that is every payment in the bank's history. |
| Cancel the pay-back's range before crediting, so that validators decide | It rests on nobody's silence, but costs a payment and a validator's account for each old credit. |
| Doubt all that came before each start, and detect nothing | After any restart credits would wait for every archive, and what was misdirected meanwhile would never go back. |
| Set doubtful payments aside, and go on with the feed | It needs a second queue, and the bank would report balances that lack them. |

**Left.**

- Each payment of the lost time costs a request to each archive, 16 at a time, and the feed waits meanwhile. That was not timed, and a long history will be slow.
- Any listed archive can hold that up, until the operator takes it out of the bank's network file.
- An archive that has skipped lost history is taken at its word. If every archive has lost a pay-back, and the bank both its journals, the original's receipt is credited.
- A snapshot of both disks looks like an outage. The operator must delete the two `.fingerprint` files.
- A pay-back that a gateway holds, and that no validator has stamped when the bank resumes, can still be confirmed after its original is credited.
- What was misdirected in the lost time and had not gone back waits for its account.

The lab sets `pay_back = false`, since its fleet signs its own allowances and opens no accounts.
