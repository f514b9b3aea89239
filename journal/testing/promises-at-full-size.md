# Fitting the promise check into a few minutes at full size

**Problem.** The scenario `promises` of `bench/machines.py` had run only with six validators. At full size it would get one try, of about four minutes, on 226 noisy machines.

## What each step costs

These are arithmetic on [the last run at full size](../measurements/whole-scheme-at-full-size.md), where 1.15 million accounts took 32 s to fund, and settling for them at most 15 to 25 s.
An account takes two payments to open and fund, and the lab sends 84,000 a second.

| Accounts that may pay | Funded for a minute's load | Funding | Payments in the log | Fetching it once, at 360 bytes each and 100 MB/s | Checking it once, at 16 µs on six cores |
|---|---|---|---|---|---|
| 14 million | 5.4 million | 130 s | 18 million | 65 s | 48 s |
| **2 million** | 2 million | 49 s | 11 million | 40 s | 30 s |

As it stood, the run settled only after the funding, and then each reader audited twice in turn, both starting on one archive. That came to about ten minutes.

| Option | |
|---|---|
| Settle beside the funding | Taken. It saves an estimated 25 to 45 s with 2 million accounts. |
| Both readers make the same cut, and each audits it from another archive | Taken. It is still one cut of the whole run from two sources, for a quarter of the busiest archive's bytes. Validators are no longer a source, but they had pruned nearly all of it. |
| End the network once the audits have fetched the log | Taken. They check it beside the next run. |
| `payers=2000000` | Taken, on the command line. **It makes the run easier:** validators and banks hold 2 million accounts and not 5.4. Rate, faults and limits on time are the same. |
| A shorter load | It would leave the first backlog no time to drain before the power cut, and 45 s still need 4.3 million accounts. |
| Fetch the log during the load | It would double what the readers' machines receive, to more than a starved one carries. |
| A real power cut | It must be scheduled from outside, and the load's start is known only to within tens of seconds. It also ends the script on 150 machines, and so every later run. |

The lab's power cut needs its wrapper around every validator. One wrapped validator at 120,000 a second, with 2 million accounts, took 14.3 µs a payment, and voted 1.0 s after each restart.
A run for speed should have the real program all the same, so `whole-scheme-paused` times both phases on one funding.

## What rehearsals found

They had 150 validators and 22 or 150 banks at 30 to 100 payments a second, with the 226 machines as processes on one that was overloaded. All of these faults were the check's own.

| Fault | Fix |
|---|---|
| A meeting sent 200 kB of books to every machine. Answers timed out and were asked for again, until the run was lost. | Only the bookkeeper fetches them. |
| By arithmetic, 190 MB of double spends' receipts had to pass within the same time-out. | They go only where a vote can be hidden, since the reader uses them for nothing else. |
| The bookkeeper gave up 30 s after the load, while the customers were still making 12,000 lookups and had not emptied their accounts. | It waits for them. |
| The customers' process also polled 150 validators. When it fell behind, its time-outs became 317 undeclared gaps and outages that excused nearly every payment. | Polls have a process of their own, and the kernel times them. Silence proves an absence only in a scheduled one. (A first version allowed only pauses, and missed four starved validators that froze for seconds as they lost power.) B6 and B15 count as tried only if some payment was timed. |
| Ten rivals that gateways had refused in an outage were called stuck. An archive calls a valid payment with no votes pending. | E1 is about payments with a yes. |
| Rivals were sent only for payments from before the first fault, and not from just before the power cut. | Both. |
| Polls ended with the payments, so a validator that was slow just then made the record not whole. | They go on through the last lookups. |
| By reading, a run for B12 was not whole either, since it has no fault. | At the peak it needs none. |
| By reading, a machine that failed would end the others' last meeting early, and begin the next run alone. | It serves on and waits. |

With an archive, a validator or the customers' process killed for good, a run of six validators still ended in time and was judged, as not whole.
Such a record can also have findings that only follow from what it lacks: no gap for a validator that never returned, or no receipts for the wallet's bills.

Six validators at 20,000 a second, with as many double spends as the peak has, ended with balanced books and one digest for 1.9 million payments.
That run and the last ones with 150 validators missed B6, B15, D29 and D40 on time alone, at load averages of 150 to 470, which shows nothing either way.

**A wrong guess.** 150 banks seemed to fit on one machine. Each resolves host names on about 100 threads as it starts, and the machine ran out of thread ids. With addresses in place of names they fit.

## The run

It ran once, with the programs of `7e163d95`, and **did not pass**. Here are [the report](../../docs/runs/format-2/205550-promises.json) and [the black box's verdict](../../docs/runs/format-2/205550-promises-verdict.txt) as it was first given.
The machines had no IFMA, and carried about 90,000 of the 120,000 payments a second that were offered for a minute. **Two things made it easier than planned:** 600,000 payers, and 100 s for receipts in place of 60.
Times count from the load's start. Clocks were wrong from 2 to 13 s, 29 validators were paused from 5 to 13, 75 were killed at 18, and all lost power at 38. The quorum was back by 43.

All 7,156,789 honest payments had receipts by about 86 s, and the tills agreed. Of 14,243 double spends, 14,242 had one winner, and both payments of the other died.
Two audits of a cut at 161 s, from two archives, gave one digest, nothing pending, and 8,494,457 confirmed, which is each archive's count at that time.

| Promise | The verdict | What the records show |
|---|---|---|
| B5 | held | **The lab reported 17 violations of P3** by its own reader, which the verdict omits. They are [wide ranges, and no timestamp was too low](#ranges-below-a-past-perfect-time). |
| D1 | broken | It held. The black box files any violation that the lab reports under D1, and these were the same 17. |
| E1 | held | **Missed, by over 100 s.** See below. The verdict covered only the recorder's rivals. |
| B2 | held | **The lab's reader lacked one confirmation when it was stopped.** See below. |
| B6, B15 | late | **Missed.** The median was 877 ms, p99 80 s and the slowest 86 s. Of the recorder's 860 timed payments, 120 took over a second, and one 18.9 s. The load was beyond capacity (X8), so the run does not show whether they hold within it. |
| D40 | late | **Missed on time.** All that was shed confirmed, but the payments that were admitted had a p99 of 3.5 s. |
| D29 | late | **Missed.** Six of the recorder's 56 credits were found late, at 1.1 to 1.4 s. The slowest of all took 6.7 s. |
| E2, B20, D25, D27 | broken | **Not judged for the load,** since its books are missing. The recorder's own accounts ended with the right balances. |

### Double spends ended late

When the last honest payment had its receipt, 11,017 of the 28,486 rivals still had no proof. They belonged to 6,719 payers, and most needed a later round. Proofs then came at about 140 a second, and the longest wait was 156 s.
The load left at 160 s with 542 unanswered. The lab's reader had seen 506 of those end, which leaves the report's 36 `unended`.
None was stuck: the audit has nothing pending, and no archive was left with an open bundle. (`rivals_due: 0` shows nothing. The lab sets it to zero where archives may lack votes.)

The black box now judges the load's endings too, and finds E1 late in this record.

### Why they ended late

There were two queues in each archive. **A factor of eight in the first is not explained.** [Three of the fixes below](../bugs/R2-KT1-many-splits-at-once.md) were made later. The run has no profile, and no archive's metrics over time.

**Split votes waited for the one thread that reviews.** About 7,500 of the 11,017 were still open in the logs. A *race* is two rivals with a split vote. The timestamps in 4,915 losers' proofs show when round 1 ended each.

| Seconds | Races begun a second | Ended a second | When most of those had been due |
|---|---|---|---|
| 0 to 60 | 82 | 19 | Up to about 15 s before |
| 60 to 90 | 0 | 17 | 31 to 60 s |
| 90 to 120 | 0 | 57 | 40 to 60 s, oldest first |
| 120 to 150 | 0 | 50 | Before the power cut, oldest first |

That is the review queue's order, in which an outage's backlog comes last. 3,750 races at 53 a second take 70 s.

- [Lots](../endings/lots.md) drive only overdue payments that are most of their bundle. So each race took ordinary reviews, and a proposal had two payments on average.
- Three archives were little faster than one. After 2 s every archive's turn has come, and all go through the same queue in the same order. They proposed 4,020, 8,199 and 4,763 payments, where about 10,000 needed it.
- By the code, while records wait, reviews get at most one slice of 5 ms for each batch of them, however long that batch took. Half of the thread's time is a ceiling, and there is no floor. This fits the lower rate under load.

A throwaway test counted the work. It had 150 validators, and 40 races in bundles of 190, which was the run's mean. Each bundle had two rivals, and was no longer in memory.
For each race an archive made two reviews, read 105 records and 7.5 bodies, hashed two bodies, and decoded 11 tallies. The three archives ran in step, and each proposed all 80 payments.
A race took about 2.3 ms there, in a test build with a tiny index and no other work. In the run one ended every 19 ms. Those archives kept seven of their eight cores busy, and had 8.5 million payments in the index, but neither effect was measured.

**Proofs waited for the two threads that answer lookups.** About 3,500 of the 11,017 had ended already. Of the deaths in round 0 from 50 to 60 s, the median reached its payer 59 s later. In round 1 the median delay was 9 s.
The 16 load processes keep up to 4,096 lookups of rivals under way, each at every archive. An archive holds one for a second, and judges the payment afresh every 20 to 100 ms, about 27 times.
In the test a look at a pending rival read two bodies in 0.2 ms, and a proof read 150 records in 3 to 4 ms. So the held lookups ask for up to 22 cores, and share one queue and two threads with the proofs.
A payer who gets no proof then waits up to 30 s to ask again. Lookups do not run on the reviewing thread, but compete with it for cores and locks.

| Other suspects | Why not |
|---|---|
| Validators' quotas | All 150 ended at 0% of both. A proposal's body has only the payments that it asks about, so all came to about 6 MB, of a log budget of 384 MiB for each archive. |
| Validators' CPU and intake | From 90 to 150 s, the one that was looked at spent 31 s checking, on four threads. |
| The archive's window | It holds 120 such proposals. At under 100 a second, answers would have had to take over a second, from validators with almost no queue. They were not timed. |
| Rounds that split again | One loser died in round 2, and none later. |

Ending 3,750 races in 5 s needs 14 times the rate, and is beyond even the test's 430 a second. No small change gives that, and no run at this size was left to try one. These are worth trying, after a profile:

1. Judge a held lookup again only when its payer has gained a vote. That removes up to 26 looks of 27.
2. Have an archive that is behind take its own turns first, as it does with lots. That gains at most three times.
3. Give reviews a floor on their share of the thread. That slows honest payments in an overload.
4. Look up several bundles and build their proposals on all cores, and put many races in one proposal.

### What a reader forgets

Rivals waited so long that the lab's reader forgot many of them to stay within its memory.

- **One confirmation was missing.** The reader had seen 118 of its votes at 9 s, and forgotten them. The other 29 came at 141 s. A reader goes on asking archives about such a payment, but up to 64 s apart, and this one was stopped at 162 s.
  So by the code it was late and not lost. The run did not show it arriving.
- **630 losers stayed pending in its output.** A reader asks for proofs of death only for payments that it remembers. That is a known issue, with the test `a_loser_is_reported_dead_only_while_it_is_remembered`.
  A fix must report the death of a payment whose bundle is gone, which is no small change.

### The missing books

The bookkeeper was stopped at its deadline, about two minutes after the load left, and had saved nothing and logged no error. The records do not say whether it was settling or comparing then. An audit took 125 and 145 s at that time.
It could not have balanced in any case. It adds up the payers' receipts, and 317 rivals were confirmed whose payers had left without one. That is a fault of the check.

Counts are all that is left, and they agree. During the load the archives confirmed 7,227,631 payments. The banks credited 7,227,524 and made 87 of their own, and the recorder has receipts for 20 cancels.
The archives confirmed 80 more after the cut, when the recorder was emptying its accounts, and those were not matched. All three ended with the same 150 net positions, which sum to zero.

Each archive warned of logs that stood still, and while they started, banks warned 68 times that an archive might lack history. No log was stuck at the end, and no bank had a horizon.

### What this run does not show

- That any promise about time holds at full size, B12 included.
- That the load's accounts ended with the right amounts, or that the statements were right.
- Anything about 14 million accounts, or about liars, of which it had none.
- A real power cut. The lab's wrapper undid the unsynced writes of validators and witnesses. Kernels and disks were not tested, and gateways, archives, banks and delivery nodes never failed.
- Each payment's history. The lab and the black box check samples in full, and the rest by counts and sums.
- Any change made after `7e163d95`.

## Ranges below a past-perfect time

The lab's judge demands that a reader's own range starts no lower than the past-perfect time at which it first listed the payment, unless that was issued below its stated horizon. It found 17 in its sample that did not.
The reader's whole history has 196, up to 1.8 s too low. All are marked `historical`, and 195 are the load's double spends. Most had been listed, forgotten while they stayed pending, and listed again.
For such a payment a reader takes every head as 0, so its range is a receipt's, and that reaches down to the validators whose clocks had been set 2 s slow.

P3 and B5 speak of timestamps. Of the 98,631 payments that this reader or a payer dated, none lies below that time, and the nearest of the 196 is 257 ms above. So the ranges are true, and only wider than they need be.
The simulator's judge has always allowed them, but the protocol and `follow --help` gave the horizon as the only cause. They now give this one too.

The fix is to remember that time with each forgotten payment, and start its range there. It was not made: a mistake in it would make a range too narrow, which is a wrong answer, and no run at this size was left to try it.
The lab's judge is unchanged, so this run stays failed.
