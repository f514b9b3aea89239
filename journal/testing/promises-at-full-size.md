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
