# Restart time

Superseded by [A witness that keeps no payments](slim-witness.md) for the spacing of slices, empty disks and the latest times.

## The problem

A validator with 14 million accounts must vote within 10 s of starting. [The packed table](holes.md) took that from 4.1 s to 9.7 under load, and to half a minute
for one that had missed a third of the last hour. Its profile showed one thread adding accounts one at a time.

Figures here are from `bench/restart.sh` ([since removed](../testing/ways-of-testing.md#scripts)), which started a real validator and witness on a made-up log of one whole checkpoint cycle, with no load. The validator had four cores of a
heavily shared machine, on which the same start varied by half.

## Where the time went

Opening the log and comparing it with the witness's are lost in the noise. All is in the replay, which has four parts: 14 million accounts in slices; the 5.6 million payments between those;
the ids of the last 3.6 million, for answering duplicates; and reading it all. Holes tripled the slices, and since slices were spaced by their size, they tripled the payments too, to 19 million and 5.4 GB.

## What was tried

Each row includes those above it. The middle rows are one or two runs each.

| | No holes | An hour's holes |
|---|---|---|
| Before (`4690bb8`) | 5.9 to 9.8 s | 25 to 33 s |
| Build each shard on the threads that read ahead, from the same slices (`e84150a`) | 3.9, 4.5 | 28 |
| A slice is the table's own bytes, and slices are spaced by accounts (`b3c5d1c`) | 4.8 | Not measured |
| Drop the payments that a later slice already has (`02c0ebb`) | 1.9 | 5.2 |
| **Add the rest at the end, to several shards at once** (`6db1fe9`) | 1.8 to 3.1 | 3.2 to 3.3 |

The guess was that loading slices was the cost, and that making it a copy would be enough. It gained nothing by itself. The payments between the slices cost over half a microsecond each, all in
waits for memory, and all on one thread.

- **A slice is a shard's buckets, as they are.** Loading copies them, and checks all that the table relies on. With holes they are 687 MB and not 1,072; with none, 325 and not 308.
- **Holes no longer lengthen the cycle much.** A slice is followed by 88 bytes of payments for each account in it, or by twice its size if that is more. With an hour's holes a cycle is 6.2 million payments and 2 GB.
  The price is that slices are then a third of the log, and not a fifth.
- **Half of a cycle's payments come before their shard's slice**, which therefore has them. This is the one place where replay leaves anything out, so a slice now says how many shards there were.
  Without that, an empty slice from a table of another size would pass for the whole shard. Any slice that is not known to be whole is added to what there is, as before.

Not built: voting before the recent ids are hashed. It would save perhaps a quarter of the CPU, but a retry in those seconds would get "overlaps" and not its vote.

## Before and after

Alternately, in the order run:

| | Before | After |
|---|---|---|
| No holes, s | 9.8, 7.4, 9.4 | 2.2, 1.8, 3.1 |
| Its CPU, s | 15.9, 11.4, 12.8 | 6.7, 6.0, 7.2 |
| Its peak memory, MiB | 500 | 650 to 660 |
| An hour's holes, s | 32.7, 24.6, 32.8 | 3.2, 3.3, 3.3 |
| Its CPU, s | 51, 39, 48 | 11.1, 11.5, 11.1 |
| Its peak memory, MiB | 915 | 1,030 to 1,040 |
| Then at 50,000 a second, µs a payment | 20.0, 21.5, 13.5, 12.9, 17.4 | 20.4, 20.8, 17.2, 15.7, 13.7 |
| And memory after 16 s of that, MiB | 623 to 683 | 608 to 649 |

The running cost shows no difference, but a few percent would be lost in that noise. The witness's CPU rose and fell with it.
The payments that wait take the extra memory, which is given back or used again. Shards are now allocated by threads that then end, so the allocator might have kept their memory and taken as much again.
It did not: started with an hour's holes at 952 MiB and given 8 million new accounts, a validator ended at 1,258.

One run each:

| | No holes | An hour's holes |
|---|---|---|
| An empty page cache | 3.6 s | 4.0 |
| Two cores | 3.5 | 5.5 |
| Two cores and an empty page cache | 4.2 | 8.7 |
| A log in the earlier form, as at the first start after an upgrade | 3.2 | 17 |
| An empty disk, refilled by the witness | 8.3 (before: 14.6) | Not measured |

## Limits

- Two slow cores and an hour's holes together come close to the 10 s, and may pass it.
- A refill copies all that the witness retains before the first vote, 8 MB at a time, at about 250 MB a second. That was 1.5 GB here, and would be eight minutes for an hour at the peak.
  Asking for the next piece while writing the last could at best halve it. Copying the newest cycle first needs a log that can grow backwards. Neither was built.
- Earlier versions refuse a log that has the new slices.
