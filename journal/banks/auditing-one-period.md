# Auditing one period

**Problem.** Every audit began at the first record. By [the plan's arithmetic](../archives/third-year.md), one of a year-old network would take 2,800 CPU-hours. We wanted `audit --since CUT`, whose counts add up to a whole audit's.

Reading the logs between two cuts was there already, for statements. The difficulty is to count each payment once without a statement's register, which has a row for every payment that there ever was.

## What can cross a cut

| A payment | What a naive audit of the period does |
|---|---|
| Has some yeses before the cut and the rest after | Misses it in both periods |
| Was confirmed, and gets a slow validator's vote | Calls it pending, for ever |
| Was confirmed, and gets a whole later round. An archive may propose one at any time, and a validator repeats its vote when asked. | Counts it twice |
| Has a liar's hidden vote, and was under ten seconds old at the cut, so that no archive was asked | Never looks at it again |
| Was counted by its receipt, and the liar logs its vote afterwards | Counts it twice, if its earlier votes were carried |

The plan named only the first row.

## Options

| Option | Why not |
|---|---|
| Read some way back from the cut, and keep no state | Cuts would stay as they are, and nothing unsigned would be believed. But a later round has no deadline, and a liar can replay any old payment, so no distance is enough. A burst just before the cut would also be read twice. |
| Ask an archive on which side each doubtful payment's votes lie | A receipt has only a quorum of them, and the archive chooses which. |
| Carry the ids of the lately confirmed payments too | With one validator away, every payment of the last hour can still get a vote. That is 400 million ids at the peak. |
| Carry the undecided bundles' stamps, and fetch their bodies again | The passes would hardly change. But a liar could withhold a body that only it has, and stop every later audit. |
| Carry the payments whole, in the cut or in a file beside it | On a closed network, auditors show their cuts to strangers. A second file is lost when the cut is copied. |
| **Carry the ids, dates and votes of the undecided, in the cut, and tell the rest apart by first yeses** | Chosen. A stranger's audit and an auditor's write the same kind of cut. |

## The rule

An honest validator gives a payment one first yes, and dates its later ones by that. So a payment that is confirmed in the period shows α − β first yeses there or among the carried votes, and one that was counted before can show at most n − α + 2β.
With n > 5β + 3γ the second is always less. [The code](../../crates/audit/src/log/period.rs) has the argument. One threshold deals with all the rows above but the fourth, for which carried payments are asked about again.

Our first threshold was the support for a proposal, n − α + β + 1. That is right for a payment that the logs had confirmed, and wrong for one that was counted by its receipt: with six validators, two honest late votes and a liar's second reach it.

The price is that a payment with fewer first yeses cannot be called pending, since it may have ended before. It is `unplaced`. We could have called it pending if it is dated well after the cut, but an earlier rival may have killed it, so that would sometimes be false.

Late votes are carried like any others. They are dropped once the deadline has passed in so many logs that no more than n − α can ever have said yes, since then there can be neither a quorum nor support for a later yes.

## Cuts that carry nothing

For a cut of an earlier release, the audit reads the history under it once, which gives what it should have carried. The earlier audit's receipts are not recorded anywhere. So the archives are asked again, and a receipt counts as earlier if none of its votes is later than the cut.
A liar that postdates a hidden vote can make that wrong. The report therefore prints `confirmed_before`, which the user can compare.

## Checked

A property test has liars, forged copies, repeated later rounds and five ragged cuts, with 4 to 11 validators. Each period must confirm exactly the ids that a whole audit has gained, and a stranger's digest must agree. It passed 600 cases at its first run, so we broke the code in seven ways. Five were caught.
The guards for votes lost before the cut, and for a liar's yes on a forged copy, got tests of their own.

## Measured

`bench/periods.sh` ran once at 4,000 payments a second, with six validators, on four threads of a machine whose load was about 90. Each earlier cut was made under load. The times are of five audits, from validators and from an archive.

| Payments before the period | In the period | Seconds | CPU seconds | A whole audit's seconds; CPU |
|---|---|---|---|---|
| 12,468 | 30,993 | 1.15, 0.79, 0.88, 0.68, 0.76 | 0.98 to 1.04 | 1.07; 1.26 |
| 188,950 | 49,420 | 0.89, 0.76, 0.93, 1.10, 0.99 | 1.34 to 1.44 | 3.69; 5.40 |

With fifteen times the history, and a period that happened to be 1.6 times as large, the median took 1.2 times as long. Both sums were exactly the whole audit's. It was not run with 150 validators, or with real liars under load.

## Not done

Statements' folders still hold a second copy of every log. An export can now begin at a cut, so `settle` could start a new one with each statement. But the copy is what lets `--check` run offline, what rebuilds a copied folder's index, and sometimes the only holder of a forked log's branch.
Dropping it weakens three promises. The way that keeps them is to drop only the stretches that a majority of archives are shown to hold on the same branch, and to fetch those again for `--check`. The search for a cancel's yeses, which walks a log from its start, must change first.
