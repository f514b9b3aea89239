# A checkout that ends definitely

Superseded in part by [A till with no keeps](../endings/till.md): deadlines and the archives now decide how a request ends.

The rules for backups and early payments below have since been replaced: see [requests and other money](../bugs/M7-request-paid-by-other-money.md) and [a restored till](../bugs/M8-restored-till-changes-outcome.md).

**Problem.** With no quorum, `pay` timed out after 10 s and `cancel` after 15 s. At 30 s the quorum returned, and the merchant was paid as if
nothing had happened. A second customer could pay the same order too. Neither side could say "this sale is over".

Nothing here was chosen by measuring: the options differ in what they can promise.

## Who ends a sale

| Option | Why not, or why |
|---|---|
| Validators refuse a payment after its expiry | The vote splits at the deadline, which leaves the payer's money contested. Validity would also depend on time. |
| The payment's confirmed timestamp decides | Readers differ within the sway range, and a pending payment may confirm below the expiry at any later time. The till could never say "expired". |
| **The till decides, by what it had saved before the expiry on its own clock** | Chosen at first, and since [replaced](keeps.md). It needs no server to say "expired", and the network is unchanged. What comes later goes back. |

The price is that a till which is down or cut off until after the expiry pays back a payment that was on time. The customer loses nothing, and
a till that can reach no archive says so.

A request is one small file, changed under a lock, and its outcome is whatever is written first. Keeping requests in the till's tables would have
meant that only the running till could open one, or answer for one.

## Paying back once

A pay-back is an ordinary payment whose reference is `0xff`, the original's id and a number. That byte is in no UTF-8 text. References grew from
35 bytes to 36 for a UUID, which leaves one spare.

The till keeps no record of what it has paid back, only a note of how far it has got, which may be lost. The wallet already pays each payee
and reference once, and learns from the archives what a backup lacks. A second record would have been a second thing to restore. Unlike an ordinary
bill, a pay-back is not signed until an archive has answered, since nobody is waiting at the counter. It also waits for the bank's credit: otherwise
strangers could drain a merchant's own allowance with payments that the bank was holding.

## Backups

The first design had no answer to this: a request is open in the backup, was then paid, and the backup is put back after the expiry. The till
would call it expired, and pay back a customer who had left with the goods. So a request that is open in a copy is *in doubt*, and the archives
end the doubt: it was paid by the first right payment that the till did not pay back.

Reading the code again found five more holes.

| Hole | Now |
|---|---|
| An archive that was behind ended the doubt with "nothing happened". | It must have caught up to the time at which the till started. |
| The request was not in the backup at all, and was opened again. A payment that had gone back then paid it. | A payment that is older than its request raises a doubt too. One that went back shows that the request had expired. |
| A payment was reported as unrequested, and a request that was opened within 30 s then claimed it. | Whether a payment names a request is saved with it. |
| The SDK did not notice a backup that was written over its journal. | An empty file's name notes the journal's length, as in the Rust wallet. |
| The command line could not be told of a snapshot of the whole disk, which leaves no sign. | `wallet restore` puts open requests in doubt. |

Putting every open request in doubt at every start would need no detection. It lost because a till with no archive could then end no sale after a restart.

A throwaway script then had three customers make 216 payments, right and wrong, for 90 requests that expired within 6 s, while the till was killed about
once a second and its folder was put back 22 times. No outcome changed, and the 147 unwanted payments each went back once.

A hostile review on a running network then found five ways to lose money, which both that reading and that script had missed.

| Attack | Cause | Now |
|---|---|---|
| A customer and one lying validator hand in eight old receipts after paying, and a restored till pays the sale back. | The search stopped at a page of old payments, but archives list in order of arrival. | It reads every payment with the reference. |
| A till whose clock is 60 s ahead keeps a timely payment, and lets its request expire. | A payment from over 30 s before its request was taken to be for something else. | That rule is gone. Such a till is right, but slow: it waits for an archive to reach the time at which it started. |
| With one archive down and the other listing nothing, a restored wallet pays twice. | Its first new payment was stuck on the old one's range, and its second went above both. | It waits for every archive, as told below. |
| A request is paid to an account that is not open, and the bank pays it back. | Nobody asked the bank. | The till asks, and goes on if the bank is away. |
| A late payment is refunded by hand, and after a restore its request is paid. | It looked like a refunded sale. | `tallyline refund` gives it number 0. Counting every full refund as "expired" would have changed the outcome of ordinary refunded sales. A library's caller must pass that number itself, or leave it to the till. |

### A payment that came before its request

A second review had a customer pay with the merchant's next reference. The till reported that payment as unrequested, and the merchant could have given something for it. The request was then opened, never paid,
and put back from a backup, and the archives' history made it "paid". The till's tables knew better, but requests are decided by any process, and only the running till can read those.

| Option | |
|---|---|
| Early payments never end a restore's doubt | A till whose clock is ahead would then pay back a sale. |
| Only the running till ends a doubt | `request` could no longer answer by itself. |
| References derived from a secret | A payer would no longer see the merchant's own reference. |
| **The till lists unrequested ids in one file beside the requests** | Chosen. It costs one more sync for a batch that has such a payment with a reference, and is read only in a doubt. The SDK has its journal in memory, and asks that. |

A payment that the till has never seen still pays a request that is opened later with its reference and amount: it cannot be told from a sale whose request a backup lacks. The till reports it once. A merchant who has
also acted on its receipt through `verify` gives twice; through `wallet accept`, once. Both were tried.

### Silence takes every archive

The first answer to the third attack let a restored wallet go on with only some archives. It signed while settled payments covered its whole line, until a new one was
confirmed, on the argument that anything hidden would overlap the new payment. That is false if the first hidden payment lies above a hole, and a test paid the rent twice so.
It did nothing for a till, which called a sale expired on one liar's word.

The mechanism is gone. Whatever cannot be undone, and rests on an archive listing nothing, waits for all of them: a restore, a pay-back, and the end of a doubt.
That had been rejected because any one archive can then stop all three. It can, but that costs only time, and the owner ends the wait by taking it out of the list. A majority
would not do, since only one archive is taken to be honest. A wallet with no sign of being old still pays new bills when no archive answers.

**What remains.** If the till had said "expired" to a payment that was confirmed in time, and is restored before paying it back, it then says "paid".
Nothing outside the lost disk tells the two apart, and this way round the money stays with someone who can refund it. Likewise, of two rival
payments that have both been kept so far, it may name the other. A request that the backup
lacks is gone, and its payments show as unrequested.

## Event streams

Both hand-written parsers of server-sent events gave way to libraries: `sse-core` in Rust and `eventsource-parser` in TypeScript. They were chosen
because they take bytes with no I/O of their own and bound an event's size, which a lying archive makes necessary. They were not timed: each event is a
receipt, whose signatures cost far more than its parsing.
