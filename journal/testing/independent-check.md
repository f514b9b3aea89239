# The independent check

The promises were checked against a record of what clients sent and got back while nodes failed, by a model that had not read the implementation.
These are the results on the final code, `3e542cb`. Each scenario ran once, and none was repeated.

- **No answer was wrong, and every honest payment was confirmed.**
- On one machine, all 22 scenarios passed all 112 checks.
- Beside 120,000 payments a second, with 150 validators on 75 machines, four runs passed all 30 checks, and three passed 29.
- **P4, the one second, is missed just after an outage**, by 8 of the checker's payments in two runs. The third failure is an audit that overran the recorder's limit.
- P2, P6 and P8 held as worded. **P1, P3, P4 and P7 each needed [an exemption](#what-the-exemptions-excused)**, and P5 did in an earlier pass.

## At the peak

"Sent" is the checker's own payments, cheats included. "Timed" are the honest ones, and the `tallyline pay` commands, that met no time with more than f out.

| Run | Checks | Sent | Others sampled | Votes verified | Timed | Median, ms | Slowest, ms | Slowest `pay`, ms |
|---|---|---|---|---|---|---|---|---|
| `outage`: 75 killed for 10 s | 30 | 686 | 14,203 | 68,505 | 293 | 274 | 695 | 694 |
| `rebound`: the same, then 1.5 times the load for 3 s, and 4 of 16 gateways dead for 5 s | **29** | 757 | 15,995 | 75,616 | 344 | 315 | **2,966** | 669 |
| `frozen-short`: 29 frozen, a gateway killed, 29 clocks wrong | 30 | 571 | 11,771 | 58,064 | 419 | 188 | 607 | 607 |
| `cut`: 29 cut off | 30 | 540 | 11,682 | 58,589 | 418 | 175 | 617 | 616 |
| `hiding-liars`: 29 withhold, then fork | **29** | 539 | 11,622 | 48,012 | 419 | 174 | 577 | 577 |
| `disks`: 29 wiped or rolled back | 30 | 684 | 13,991 | 71,576 | 506 | 175 | 830 | 595 |
| A real power cut of every validator and witness | **29** | 923 | 18,729 | 96,468 | 591 | 179 | **1,091** | 571 |

Evidence named exactly the 29 liars. Each of the 14 audited cuts, of up to 728,336 payments, had one digest from two sources. The till showed all 269 bills once.
After the validators' return, 173 rivals were sent for money that had been spent before they went, and none was confirmed.

**The misses.**

| Run | Miss | What can be seen from outside |
|---|---|---|
| `rebound` | Of the 81 payments made in the 5 s after the quorum's return, 7 took 1.2 to 3.0 s. The recorder was on time. | Each was told `busy` two or three times, or once and then kept waiting. So gateways turn away new payments too while the backlog drains. |
| The power cut | One of 79 took 1.1 s. It was made 0.2 s after the quorum's return, with the recorder on time. | A gateway held it for 0.75 s and then said `busy`. The second gateway confirmed it. |
| `hiding-liars` | An audit overran the 8 s that the recorder allows after the load. | Its two readings took 18.7 and 10.1 s, and agreed. The second ended 0.13 s before the limit, which cut off the checker's own sifting of the output. No promise sets a time for an audit, but the check stands as failed. |

**The sample understates the first miss.** The lab times all 4,140,000 payments of that same `rebound` run. Of those due in the first second after the quorum's return,
1% took over 12 s, and the slowest 19 s. Some were late in each of the first seven seconds. In `outage` it found none late after the return, and after the power cut the slowest took about 1.0 s.

**Payments made during an outage** have no limit under P4, and they wait well beyond its end. In the checker's sample:

| | More than f out, s | Slowest, s | The last was confirmed, s after the return |
|---|---|---|---|
| `outage` | 11.3 | 19.6 | 9.2 |
| `rebound` | 11.2 | 24.6 | 17.1 |
| The power cut | 4.3 | 4.9 | 1.7 |

## On one machine

The 22 scenarios ran three at a time, at load averages of at most 20 on 32 cores. They recorded 38,315 payments in full, among 278,801 confirmed, and verified 129,962 proofs and 589,468 seals.
Nothing was wrong, stuck or late. The slowest of 21,996 timed payments took 393 ms, and the slowest `pay` 833 ms. With an archive frozen, `pay` took 819 ms.
A time limit on the whole batch interrupted the judging of `backups` and `one-forgets`. Their recordings were complete, and were judged afterwards.

## What the exemptions excused

The checks allow what [the documents leave out](../../docs/promises.md#what-is-not-promised), and count each case that passes only for that reason.
Against the promise as it is worded, each of these is a miss. A case of P4 is a payment, a wallet's command, or a second of the lab's load.

| | As worded | Exemption | One machine | At the peak |
|---|---|---|---|---|
| P1 | A confirmed payment never disappears from a reader's log | A reader forgot a payment that it had confirmed about 6 s before, and listed it as pending and `historical` when it met it again. It then confirmed it with a wider range. The timestamp stayed in the first range. | 0 | 2 payments, at both readers |
| P1 | | Honest logs could not confirm a double spend's winner, so its receipt had to be handed in. Both readers then confirmed it. | 0 | 7 |
| P1 | | A reader that started late lacks an earlier payment. | 19,544 | Not tried |
| P3 | No payment appears below past-perfect time | A reader had listed it as pending, and confirmed it later. This is routine when votes are slow, so P3 holds only if "appears" means "is first listed". | 34,205, up to 100 s below | 70,971, up to 15 s below |
| P4 | One second with at most f down or cut off | Twice the capacity was offered. | 58, up to 47.5 s | None allowed |
| P4 | | No gateway could reach a quorum. | 70, up to 4.0 s | None allowed |
| P4 | | Witnesses were down, and their validators were not. | 4, up to 2.2 s | None allowed |
| P4 | | The payer's clock was over 30 s fast. | 177, up to 6.4 s | 45, up to 11.5 s |
| P7 | Anyone can rebuild the same log | A source had the other side of a fork, and refused a cut until it was given the export. | 3 | 0 |
| | A payment to an account that is not open goes back | A new or restored bank credited it. | 15 | Not tried |

The first row was missing from `docs/promises.md`, and is now there. Four exemptions excused nothing this time: a receipt shown to nobody, both disks rolled back,
every copy of a bundle lost, and a restored till that counts what it had turned down.

## Not checked

- At the peak: an audit beyond the sixth second, a settlement, banks, amendments, a second archive, overload, floods, a partition of the network itself, lost witnesses' disks,
  and a power cut of gateways or the archive. The archive's lists of votes for rivals are taken at its word.
- Anything rare or slow to show. Each fault at the peak ran once, for under a minute. The checker times about 17 payments a second there, and follows one in 256 of the rest.
- Anywhere: amendments with lying validators; a bank that pays back after losing both copies of its journal; credits that are `held`; the SDK's requests and refunds; and an upgrade from an earlier
  version (`upgrade` restarted the same programs). Also HTTPS, the explorer, the SDK in a browser, and `deploy/`.

## What is promised, and how it was checked

[docs/promises.md](../../docs/promises.md) has P1 to P8 in full. "Here" is `python3 -m blackbox local`: 22 scenarios with 6 or 11 validators,
and 112 checks of the whole log. "At the peak" is `record=1` in `bench/machines.py`: 30 checks of a sample.

| | Promise | Here | At the peak |
|---|---|---|---|
| P1 | Confirmed is a quorum, stays, and keeps to its range | Every proof is verified by the checker's own code. Three readers, two archives, receipts and the audit must agree, and end with every payment. | The same for receipts, two readers and the archive. |
| P2 | Readers agree on order | Every pair of observers, and `audit --order` | Every pair of observers |
| P3 | Nothing appears below past-perfect time | Every payment | Its own payments, and one in 256 of the others |
| P4 | One second with at most f out | Its own payments, the real wallets' commands, and each second's slowest of the lab's | Its own payments, over HTTP, by the documented retry rule, and a real wallet's |
| P5 | No going back; conflicts are evidence | Every chain, and every vote given out. Only liars are accused, and all who fork, by files that the checker's own code verifies. | Every vote in a proof: numbers and times rise, also in the order in which they were seen. No validator votes for rivals, some of which are sent after disks or power were lost. Evidence as here. |
| P6 | No claim about time not seen | Each absence is a signed gap that readers and audits show | Each absence seen by polling is a gap at both readers, with no vote in it |
| P7 | Anyone can rebuild the log | It rebuilds the log itself, and compares every source's digest | Four validators' logs are copied whole, and an honest one's must be a chain with every vote given out. Two early cuts are each audited from two sources. |
| P8 | Money is spent once | Double spends, overdrafts, forgeries, retries, killed and restored wallets, banks' totals | Double spends, overdrafts, forgeries, retries, and a killed wallet |

The other promises of the README and `docs/` are checked only here: that a conflict locks no account; that banks, tills and statements count each payment once;
that banks join and are suspended; that requests end once and nothing is paid back twice; that wallets come back from a key or a backup; that damaged and full disks, pruning and lying gateways lose nothing; that errors say whether to retry; and that
validators never talk, links are pinned and secrets stay out of logs. [docs/checks.md](../../docs/checks.md) names the check for each.

## Recording beside the peak

Python cannot read four million payments, and a minute of those machines is dear.

| Option | |
|---|---|
| Use the lab's sampled histories | The lab shares the product's code for proofs, and its readers are not the command that users run. |
| Keep all that `tallyline follow` prints, and sift it later | An estimated 1 GB for each reader and run, to be written beside the reader and sifted while every machine waits. |
| **Choose ids that `grep` can pick out** | Taken. The checker varies a payment's reference until its id begins with `00`. The same filter keeps one in 256 of everybody else's, which is a free sample. `grep` passes six million lines a second. |

A run's record is about 20 MB, and is judged in under a minute. The lab's own check first called the recorder's payments invented, so these runs tell it `--others-paid`.

## Earlier passes

None gave a wrong answer.

**The first** had 20 scenarios on one machine (`c4d06a2`, `48542cb`) and five runs at the peak (`d279367`). Until then the check had had 11 validators, and had missed all that broke at 150.
It removed two excuses that the promises do not have: 5 s of grace for payments made after an outage, and a reader's lacking a double spend whose receipt had been handed in.

| Finding | Since |
|---|---|
| `tallyline pay` took 3.0 s while one archive was frozen. | [Fixed](../wallets/frozen-archive.md) |
| At half the validators' quota, with no fault, 96 of 1,600 payments took up to 2.7 s. | [Fixed](../gateways/self-clocking.md) |
| One `pay` took 2.1 s as a flood ended, behind 4,096 links that the attackers had left. | [Fixed](../network/floods.md#a-new-link-for-every-forgery) |
| In `rebound`, 5 payments made after the return took 1.1 to 1.5 s. | **Still missed**, now by 7 and up to 3.0 s |
| After the power cut, the slowest timed payment took 458 ms. | **Now missed**, by one |
| In `hiding-liars`, a reader was stopped before it had two payments whose receipts came late, so P1 was undecided. | Readers now run on until they have them, and it passes. |

**The second** (`3342a01`) listed the promises afresh. It added `amendments`, `checkouts`, the checker's own verifying of evidence, the count of exemptions, and at the peak the real wallet,
till and audits. It corrected two false sentences of the documents: a bank's pay-back does not come from the original's payee, and a witness can drop a body at a low rate, since its limit is for each seal.
Eighteen scenarios passed. `floods` missed as above. Three others had 272 late answers at load averages of 86 to 129, with the recorder itself late, which showed nothing either way.
Two votes were missing from a log after both its disks were rolled back, which P5 as worded forbids.

**Why only early cuts are audited at the peak.** A whole run has 3 million payments, at about 16 µs each and twice over, and its export would be 1 GB. So each reader audits an early cut
while the run goes on: one from before the faults, where the validators and the archive are wholly separate sources, and one from the sixth second.

**A wrong guess of the checker's.** At a load average of 189 it reported 50 validators absent with no gap declared. All 50 had votes in that time: the recorder itself had stalled, and its
time-outs fired late. Such a poll now counts for nothing.
