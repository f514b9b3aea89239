# Money, by chance and by the book

`reproductions/money`, [since retired](reproductions-retired.md), had three scripts, by a model that wrote none of the code that they test. Each forms a network with `member init`:
six validators, three archives, two gateways and two banks, every one a process. Four payers and four shops use it, half of them on the SDK. Two shops have a mirror.

## What is judged

Outcomes only, once the faults are over and the wallets' owners have done what the documents ask of them.

- No payer has two confirmed payments for one bill, and no payment's pay-backs exceed it. Whatever a wallet called confirmed or dead is so.
- No request is paid by money that went back. Every request ends, and each other payment that names it has gone back.
- Each account's deposits are the operator's, its credits are the payments that its bank did not return, and its wallet can spend exactly what it owns.
- No limit falls without a `horizon`, a payment to no account goes back, the statements agree with the payments, and nothing stops by itself.

Two known issues are counted and do not fail a run: a till with no mirror that changes its answer after its disk has gone back, and money behind a split
vote. The first showed in nearly every run, mostly as a request that the disk lacked. The second never showed.

## The randomised test

A run has 60 to 90 s of faults. The machine was shared and badly overloaded, so a run made only 65 to 430 payments, under some 100 faults. A quiet machine tries more.

| Programs | Runs | Result |
|---|---|---|
| `aeb8a07` | 12 | All fail. Money was made in 1, a bill was paid twice in 1, a request was paid by money that went back in 7, and a limit fell in 7. |
| `81a1c17` | 19 | 15 pass. Two met [copies that had gone different ways](../bugs/N-money-copies-gone-different-ways.md), one the script's own impatience with the SDK, and one a death that is unexplained. |
| `a2f9b22`, with the wallet's batches merged in | 21 | 21 pass. |

Three of the runs on `aeb8a07` failed only for a payment that was neither a sale nor returned. That may be the judge's fault: those programs' references
have no random part, so a forgotten request cannot be told from a new one.

The script changed between these runs. Nine runs on `aeb8a07` paid no bill twice, though two of its known bugs do. It took wallets that come back with no honest
archive, older snapshots, and a large bill before the repeated ones, and then one run in three did. So a pass says least about bills paid twice.

Twice a process ended with no word in its log: an archive of `81a1c17`, and a till of `aeb8a07`. No money was wrong. The exit status was not recorded then, and is now.

## The recovery procedures

`recovery` follows 18 procedures of [operations.md](../../docs/operations.md) while the town and a crowd pay, and validators prune after 3 s. On the last programs above
they ran in three parts, with 21,320 payments. Each went as the page says, and the money added up. Together they took 14 minutes on that machine, which is more than `reproductions/run` allows.
On `81a1c17` one run gave up after waiting 120 s for an archive to find damage, which it looks for at a low priority. The wait is now 400 s.

`lost-history` follows the three for history that is gone. It found that [the procedure for a skip](../bugs/N-money-skip-loses-credits-and-releases.md) left
customers short, and that [nothing which a bank holds could go back](../bugs/N-money-held-payment-never-goes-back.md). With both corrected, one run added up. Another met a cancel
with no receipt, which is still open.

The page was also unclear in four places: when `damage holds up a log` appears, how to restore a copy of an archive, that a till's mirror must exist, and that a
request from before a horizon can stay open.

Not followed: a full or failing disk, a second copy of a validator, both clocks leaping, `cannot repair`, a bank's old journal file damaged in both copies, a till's `mark`, a leaked key, and evidence.
