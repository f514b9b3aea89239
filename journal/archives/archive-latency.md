# Why an archive answered slowly

Superseded in part by [The index on disk](index-on-disk.md), as to fjall, which is no longer used.

The goal is a status in 10 ms at p99, at 120,000 payments a second on three cores. It was over 20 ms. **It is now 8 to 18 ms, so
the goal is met in some runs and not in others, and over a longer run it is missed.**

## The benchmark

It asked only for each bundle's first payment, took any 404 as right, and let a failed check end one task unnoticed. Now it asks
500 times a second about payments of any age, 250 about the last tenth of a second and 250 about ids that do not exist. Anything
short of "confirmed" must be explained by the answer's own `caught_up_to`. Fifty tills listen, and check each receipt. This is more
load than before, so the old code looks worse here than in [its own entry](archive-storage.md). No run had a wrong answer.

## Causes

A status is little work, and its time was waiting. In `perf` and the scheduler's counts, the serving threads ran for 23 s and stood
in line for a core for 43 s, with the three cores 87% busy.

| Cause | How we knew | Now |
|---|---|---|
| Random keys in B-trees, a locked lookup for each of 360,000 stamps, and each bundle read back for its outcome | The writer was 26% of the profile | Rows go on small piles, and stamps are gathered by bundle. It takes a third of the time. |
| Feeds and receipts decoded and hashed bundles that the follower just had | The profile | The last half second's are kept. |
| A query waited for a core three times: runtime, blocking thread, runtime | The code | It stays on its thread. |
| A feed's megabytes of JSON were written on the two threads that serve everyone | The profile | They are written in the feed's lane. |
| fjall holds the lock that every read takes over several fsyncs, at each ingestion and merge | Its source; not timed | Reads use a list of files that was taken earlier. The price is two undocumented calls. |

These were changed together, so their shares of the gain are not known. Checkpoints and merges were then given a lower priority.
That made no difference that the runs could show.

Not built: a feed in binary, and a process of its own for queries, which would share the same three cores.

## Measured

`SECONDS_TO_RUN=40 cargo bench -p tallyline-archive`, with the archive of `2576d3f` and the new one alternating. Every run of the three series is shown.

| | Status p99, ms | Cores | Peak MiB | Till p50, ms | Till p99, ms |
|---|---|---|---|---|---|
| Idle Zen 3, no IFMA: old | 60, 56, 20 | 2.5–2.7 | 856 | 593, 26, 23 | 3,240, 279, 283 |
| `bd872e7` | 10.6, 8.2, 17.5 | 2.1–2.2 | 852 | 16, 16, 17 | 94, 96, 1,607 |
| Another such machine: old | 25, 27, 23 | 2.6–2.7 | 716 | 27, 27, 26 | 563, 891, 676 |
| `8c325d7` | 9.7, 10.9, 15.6 | 2.3 | 741 | 17, 18, 18 | 79, 113, 508 |
| Zen 5, shared, load 15–24: old | 62, 27, 68 | 2.2–2.7 | 769 | 213, 19, 18 | 1,394, 427, 620 |
| `8c325d7` | 15.2, 7.6, 8.8 | 1.8–2.1 | 771 | 16, 13, 14 | 203, 65, 74 |

In the first series, and the Zen 5's old runs, the benchmark checked receipts on the threads that also ask.
A latency includes the benchmark's own delay in asking, 2 to 4 ms at p99 in most runs. Four single runs of the new code on the
Zen 5 at loads of 60 to 100 gave 6, 27, 67 and 148 ms; in the last the archive got half of its cores.

**One run of 200 s** on the Zen 3 held 119,000 a second to 24 million payments, with a status p99 of **20 ms** on 2.8 cores. The likely
cause is merging, which grows with history and fills the third core. Memory was 699 MiB at 4.8 million payments, 790 at 14.5 and 745 at 23,
and 841 at most. Closing the index by period, so that old rows are never merged again, is still the next step.

## From final to the till

The time runs from the seal that makes the quorum. Part of the 13 to 18 ms is the follower gathering records into batches, which
is what keeps it cheap. The stream itself is woken, and never polls.

The needless wait was for a payment whose votes a hedge had split over two bundles: the docket's 200 ms. The writer now remembers
which recent ids came twice, and examines as soon as two copies have a quorum between them. With `SPLIT=1` the median went from
477, 216 and 212 ms to 17, 16 and 15. A split over three bundles still waited, [until later](archive-backlog.md).

The tail is the writer stalling. On a busy disk the slow payments came once a second, when the journal is synced, and at checkpoints. That is not mended.
