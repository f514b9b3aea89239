# How an archive stores 120,000 payments a second

Superseded by [the index on disk](index-on-disk.md) as to fjall, which is no longer used, and by [periods](periods.md) as to older files.

At peak an archive takes 2,400 bundles, 15,000 to 30,000 records and 360,000 stamps a second. It must find any
payment by id, by payer and by payee, on three cores, with memory that does not grow.

## Bodies and records: one journal

Each is written once, and everything else is an address into that file.

- **The validators' log (`tallyline-store`) was not reused.** It finds a record by indexing its whole segment, up to
  65,536 header reads. An old receipt touches 120 records, and a status must not wait for that. The journal uses the
  same `Disk` trait, so the same torn writes test it. Not measured: this was decided from the code.
- **A body is not a value in the index**, where every compaction would write it again.
- **Outcomes are journalled too.** That makes the index a pure function of the journal: it can be deleted, and a
  checkpoint need not be atomic across its seven tables.

## The index: sorted in memory, then ingested

| Option | Figures |
|---|---|
| Insert three random keys a payment into fjall | 360,000 a second are needed. One core gave 108,000 to 148,000. Not built. |
| One sorted run for each checkpoint, never merged | No rewriting, but a lookup reads every run, and peak makes over 500 an hour. Not built. |
| A B-tree in memory, ingested at each checkpoint, merged by fjall | Chosen. Figures below. |

Ids and accounts are cut to 64 bits, and the payment is read to confirm a hit. Votes are one row for each bundle, with
addresses and times as differences. The banks' feed is one row for each outcome, in journal order, and not one for
each bank.

## Measured

These runs are of the first version. [A later entry](archive-latency.md) has its profile, what was changed, and new figures.

`cargo bench -p tallyline-archive`: 150 scripted validators over TLS that seal every 10 ms, bundles of 50, 14 million
payers, 500 status queries a second for payments of every age, and a bank that is paid a third of everything reading
its feed. The archive is confined to three cores of a 32-core virtual machine.

**No run had the machine to itself.** Other work ran on those three cores too, and the load average is given. CPU, memory
and bytes are meaningful. Rate, lag and latency mostly measure the neighbours. Every finished run is shown; one more,
unconfined at load 110, was stopped when it was 37 s behind.

| Load average | Payments | A second | Worst lag | Cores got | µs a payment | Peak memory | Status p50 / p99 |
|---|---|---|---|---|---|---|---|
| 74–95 | 3.6 M | 115,700 | 2.1 s | 2.21 | 19.1 | 676 MiB | 2.8 / 48 ms |
| 127, under `perf` | 3.0 M | 78,500 | 10.9 s | 1.29 | 16.4 | 777 MiB | 13 / 1,392 ms |
| 85–120 | 28.8 M | 107,300 | 31 s | 2.17 | 20.2 | 1,386 MiB | 5.6 / 64 ms |
| 56–64 | 7.2 M | 112,100 | 4.3 s | 2.19 | 19.5 | 762 MiB | 2.4 / 28 ms |
| 50–70 | 4.8 M | 102,400 | 6.4 s | 2.01 | 19.7 | 809 MiB | 4.6 / 45 ms |

The rate includes the time to drain at the end, so a run that keeps up shows a little under 120,000.
So 120,000 a second was held only for stretches of half a minute, and **the p99 of 10 ms has not been shown**. The CPU
cost comes to 2.3 or 2.4 cores at peak, which should fit in three that are its own.

A payment takes **427 bytes** after 28.8 million: 337 in the journal, about 100 of them the validators' records, and 90
in the index. With compaction, 638 were written. Of the 20 µs in that run, about 5 were the writer's, 5 the
follower's, 3 compaction's and 5 the feed's and the queries'. Memory followed the lag, through the queues, and not the
history: it was 773 MiB at 9 million payments and 757 MiB at 19 million.

### On an idle machine

Later, on an otherwise idle Zen 3 with no IFMA, 4.8 million payments a run:

| Commit | A second | Worst lag | Cores | µs a payment | Peak memory | Status p50 / p99 |
|---|---|---|---|---|---|---|
| `ffef5c0` | 109,300 | 0.4 s | 2.34 | 21.4 | 586 MiB | 1.8 / 16.5 ms |
| `0f20452` | 95,500 | 3.0 s | 2.48 | 25.9 | 771 MiB | 1.6 / 24.1 ms |
| `0f20452` | 96,600 | 0.4 s | 2.50 | 25.9 | 608 MiB | 2.4 / 22.3 ms |
| `0f20452`, no bank's feed | 101,200 | 0.9 s | 2.14 | 21.1 | 462 MiB | 2.0 / 14.4 ms |
| `6d2d325` | 115,800 | 0.9 s | 2.40 | 20.7 | 615 MiB | 2.2 / 22.5 ms |

In the first four, the benchmark's eight signing threads could not offer the full rate on that CPU; the last has sixteen, and its
rate includes 1.5 s to drain. A payment took 436 to 439 bytes. **The p99 of 10 ms is missed**, so the neighbours were not the only
cause. The likely one is that queries wait for three cores that are 80% busy.

## What went wrong, and what is left

- With two workers, fjall's first spins while the second compacts: 13.6 s of CPU beside 14.0 s of work. One worker now.
- The guess that the three random keys would dominate was wrong. The profile is flat, and inserting them is about a
  tenth of it.
- **Compaction grows with the logarithm of history**, and nothing beyond 28.8 million payments was run. A rough count of
  levels says that hours of unbroken peak would need more than its one thread. Nothing slows the writer for it, so
  the sign would be slower lookups. The remedy is to close the index by period and search the periods in turn.
- Every read above came from the page cache. A cold disk was not measured.
- Nothing is ever pruned.
