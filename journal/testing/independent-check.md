# The independent check

The promises were checked against a record of what clients sent and got back, by someone who had not read the implementation.
Until now that had had 11 validators and a few hundred payments a second, and had missed all that broke at 150. This time it also ran beside
120,000 payments a second, with 150 validators on 75 machines.

**No answer was wrong in any run. P4, the one second, was missed in four ways, and one check of P1 at full size is undecided.**
[A second pass](#closing-the-gaps) then added what the first had left out, and has not yet run at full size.

## What is promised, and how it was checked

[docs/promises.md](../../docs/promises.md) has P1 to P8 in full. "Here" is `python3 -m blackbox local`: 22 scenarios with 6 or 11 validators,
and 112 checks of the whole log. "At the peak" is `record=1` in `bench/machines.py`: 30 checks of a sample. The first pass had 20, 100 and 25.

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

## Exemptions

The checker had grown excuses that the promises do not have.

| Excuse | Now |
|---|---|
| Every payment within 5 s after an outage or an overload | **Removed** for payments made after it had ended. That is what shows the miss in `rebound`. |
| A reader may lack a double spend that rests on a liar's hidden vote | **Removed** where the receipt was handed to the archives, as the recorder does when honest logs cannot confirm it. In one `liars` run that made 9 more payments count. It remains for the lab's double spends (4 there), whose receipts nobody hands in. |
| P4 during overload, with every gateway down, or with a witness down | Kept, and stated in `docs/promises.md`. P4 as worded has none of these: under twice the capacity, payments took up to 51 s. |
| A validator with both disks rolled back counts as a liar | Kept, and stated. |
| A source with the other side of a fork may refuse a cut | Kept. It must name the validator, and agree once it is given the export. |
| A reader that starts late, or lists a forgotten payment again as `historical` | Kept. Every timestamp must still lie in every range ever reported. |

## At the peak

One run of each, on `d279367`. "Timed" are the honest payments that met no time with more than f out.

| Run | Checks | Sent | Others sampled | Votes verified | Rivals after the return | Timed | Median, ms | Slowest, ms |
|---|---|---|---|---|---|---|---|---|
| 29 frozen, a gateway killed, 29 clocks wrong | 25 | 571 | 11,675 | 53,743 | 30 | 382 | 227 | 484 |
| 75 killed for 10 s, then 1.5 times the load with 4 gateways dead | **24** | 757 | 16,374 | 72,333 | 36 | 317 | 337 | **1,530** |
| 29 liars withhold, then fork | **24** | 540 | 11,630 | 45,384 | | 384 | 162 | 386 |
| 29 disks wiped or rolled back | 25 | 688 | 13,999 | 66,674 | 38 | 462 | 160 | 327 |
| A real power cut of every validator and witness | 25 | 917 | 18,752 | 88,717 | 39 | 532 | 201 | 458 |

- **P4 was missed after the outage.** Five payments made 1.6 to 3.8 s after the quorum's return took 1.1 to 1.5 s. Those made during it took up to 23 s, which P4 allows.
- **Undecided: two payments at one reader.** Each won a double spend with 93 honest votes and 27 forked ones, so both readers showed it as `contested`, though it was final.
  The recorder of that run handed receipts in only at its end. One reader then confirmed both in 0.3 s. The other was stopped after 0.9 s without them.
  The recorder now hands them in at once, but has not run at the peak since. With 150 validators on one machine, at 300 a second, the same scenario had one such payment, and both readers confirmed it.
- Evidence named exactly the 29 liars. The power cut left no quorum for 4.7 s, and the slowest payment took 8.6 s. All 150 were seen to go, but only 128 for long enough to test their gap.

## On one machine

All 20 scenarios ran twice. The first time, on `c4d06a2`, other work took the load average to 130, and eight scenarios had late payments, most of them while the recorder itself was late.
In `overload`, 34 of the crowd's 32,000 then had no receipt when it gave up. One finding was the checker's own: its "sound" frame to a gateway had an old format.

The second time was on `48542cb`, at load averages of 12 to 40 on 32 cores, with priority over the other work. It recorded 33,583 payments in full among 247,412, and verified 114,118 proofs and 500,299 seals.
Nothing was wrong or stuck, and 17 scenarios passed every check. **These three missed P4**, with the recorder on time:

| Scenario | Miss | Cause |
|---|---|---|
| `crashes`, both times | `tallyline pay` took 3.0 s while one archive was frozen. | A wallet that has just been opened waits that long for every archive, in case it is an old snapshot. [Since fixed](../wallets/frozen-archive.md). |
| `overload`, both times | At **half** the validators' quota, with no fault, 3 of the checker's payments took 1.1 to 1.2 s, and 96 of the lab's 1,600 up to 2.7 s. The scenario's median is 369 ms, and was 72 ms at `cb7a3dd`. | The quota counts a bundle as 16 payments, and gateways cut as many bundles as ever when bundles were what was scarce. [Since mended](../gateways/self-clocking.md): the slowest of the 1,600 took 244 ms. |
| `floods`, the second time | One `pay` took 2.1 s as `forged-churn` ended. | It waited its turn among 4,096 links that the attackers had left. [Since mended](../network/floods.md#a-new-link-for-every-forgery). |

## Closing the gaps

The promises of the design, the README and `docs/` were listed afresh, again without reading the implementation. These had no check from outside.

| Promise | What now tries it, under load |
|---|---|
| A validator signs one key for an index and one draft for a version, and no version far ahead | `amendments`: rival drafts go to validators that have lost their own disk and then their witness's. |
| Nothing is stamped for an unknown or suspended bank, or on its forged allowance. The rest takes a second. | The same run. With the archives down, every validator and then every witness is wiped. An old suspension is published after the resumption. |
| A payment to an account that is not open is paid back or credited, never both and never neither | The added bank pays back, while accounts are opened just too late and it loses each copy of its journal. Only it can: the lab's payees are never open, and would swamp a founder. |
| A request ends once. What is late, wrong or doubled goes back once. Refunds never exceed a payment. | `checkouts`: 12 shops with 6 requests each. Tills and refunds are killed at random, 8 shops go back to a backup, and every node is killed. |
| Evidence is checked with the network file alone | The checker verifies all eight kinds itself, and agrees with the vectors. The 144 files of the first run at the peak with liars all hold. |
| At the peak: the real wallet and till, an audit, and a partition | Every recording has the first two, and `cut` checks that the cut-off validators gave no vote. |

None gave a wrong answer. Two sentences of the documents were false, and are corrected: a bank's pay-back does not come from the original's payee,
and a witness dropped a body at 300 payments a second, since its limit was for each seal.

**The audit at the peak.** A whole run has 3 million payments, at about 16 µs each and twice over, which would take some 25 s more of every machine. Its export would be 1 GB.
So each reader audits an early cut while the run goes on: one from before any fault, where the validators and the archive are wholly separate sources, and one from just after the faults strike.

**The undecided check.** A reader now runs on until it has confirmed all that the archive has, or is stopped, which fails. With 150 validators on one machine and 29 liars,
4 receipts had to be handed in, and both readers had them all within 0.2 s of the end.

**Handing in fewer receipts.** One is handed in only when the validators that will lie and those that voted for its rival leave no quorum. In `liars` that was 3 to 5 a run, and none needlessly.

**A wrong guess of the checker's.** At a load average of 189 it reported 50 validators absent with no gap declared. All 50 had votes in that time: the recorder itself had stalled, and its
time-outs fired late. Such a poll now counts for nothing. The earlier records from the peak show the same absences as before.

### What the exemptions excuse

Each verdict now counts the cases that pass only by an exemption. These are from all 22 scenarios on `3342a01`, with 38,285 payments of the checker's own.
**P1, P3, P4, P5 and P7 each needed one at least once.**

| | Exemption | Cases |
|---|---|---|
| P1 | Honest logs could not confirm a double spend's winner, and its receipt had to be handed in | 4. No reader lacked one that was shown to nobody. |
| P1 | A reader that started late lacks an earlier payment | 19,069 |
| P3 | A reader had listed a payment as pending, and confirmed it below its past-perfect time | 22,639, over three readers. This is routine whenever votes are slow, so P3 holds only if "appears" means "is first listed". |
| P4 | Overload | 406, up to 50 s |
| P4 | No gateway could reach a quorum | 112, up to 4.8 s |
| P4 | Witnesses were down, and their validators were not | 55, up to 5.1 s |
| P4 | A payer's clock was 33 s fast | 196 |
| P5 | Both disks were rolled back, and the log lacks a vote that was given out | 2 |
| P7 | A source had the other side of a fork, and refused a cut | 3 |
| | A new or restored bank credited an account that was not open | 14 |

A case of P4 is a payment, a wallet's command, or a second of the lab's load. Nothing was wrong or stuck, and 18 scenarios passed every check, `overload` among them. But `disks`, `crashes` and `amendments`, which ran side by side,
had 272 late answers between them. Each came while other work held the load average at 86 to 129 and the recorder itself was 0.3 to 1 s late, so **they neither show P4 kept nor show it broken**.
`floods` missed P4 as before, by up to 2.5 s, with the recorder on time. On `7dbe577`, which has its fix, it passed every check.

## Not checked

- At the peak: an audit beyond the sixth second, a settlement, banks, amendments, a second archive, a partition of the network itself, lost witnesses' disks, and a power cut of gateways or the archive.
  Each fault ran once, for under a minute. The archive's lists of votes for rivals are taken at its word.
- Anywhere: amendments with lying validators; a bank that pays back after losing both copies of its journal; credits that are `held`; the SDK's requests and refunds; and an upgrade from an earlier
  version (`upgrade` restarted the same programs). Also HTTPS, the explorer, the SDK in a browser, and `deploy/`.
