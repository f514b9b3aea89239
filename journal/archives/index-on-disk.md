# The index on disk: checked sorted files, against three databases

**Problem.** Archives, banks, tills and audits kept their tables in fjall. To make it [safe against damage](damaged-stores.md) and
[quick to read](archive-latency.md), the store parsed four of its private formats before each start, drove its merges and read its
lists of files through undocumented calls, and pinned two of its inner crates. Any new version could have broken that silently.

All four users need the same small thing. They have a journal already, so they want no other. They add sorted rows in bulk, to several
tables in one step, read them by key or by range meanwhile, and must get either what they wrote or an error.

## Options, each through documented calls only

The program that compared them, and the sorts below, is `bench/index-trial` at `d3bfcfd`. The last code with fjall is the parent of `4178f8d`.

- **fjall 3.1**, by ingestion.
- **RocksDB 7.8**, by ingesting sorted files, with universal compaction and paranoid checks.
- **redb 3**, a B-tree, with one transaction for each load.
- **`store::Index`.** The `grenad` library writes and searches the sorted files. Ours are a checksum on each page under it, a manifest, and
  the merging of files of like size: 835 lines.

*Speed.* One table takes 720,000 random keys every 2 s for 80 s, which is what an archive's three largest take together at the peak, while a
thread looks up a thousand old rows a second. One run, all four at once, on a machine at load 105, so trust the CPU and not the tails.

| | CPU a row | Bytes written a row | CPU a lookup | Lookup p50, p99, worst |
|---|---|---|---|---|
| `Index` | 0.64 µs | 114 | 100 µs | 0.06, 0.2, 33 ms |
| fjall | 0.93 µs | 94 | 149 µs | 0.09, 0.4, 449 ms |
| RocksDB | 0.93 µs | 107 | 272 µs | 0.29, 20, 209 ms |
| redb | 3.75 µs, and it fell behind: 11.5 of 28.8 million rows in 94 s | 996 | 62 µs | 0.03, 8, 192 ms |

*Damage.* In a store of twenty rows, one bit is flipped or four bytes are overwritten at each place in turn, and each file is removed or
halved. Another process then opens it, loads ten newer values, and reads all twenty.

| | Refused | Harmless | Crashed or hung | Wrong answer |
|---|---|---|---|---|
| `Index` | 2,964 | 0 | 0 | 0 |
| fjall | 2,063 | 501 | 4 | 0 |
| RocksDB | 2,108 | 72 | 4 | 8 |
| redb | 135 | 898 | 496 | 221 |

The cases were counted and not traced. redb has a call that checks the whole file, which an archive cannot afford at each start; it was not used.

## The choice

redb and RocksDB gave wrong answers, and RocksDB also takes 23 CPU-minutes to build. **fjall came close**, and closer than was guessed: with
single flipped bits alone it neither crashed nor answered wrongly. Three things decided against it. An archive that aborts on a damaged file does so at every start,
where it should rebuild its index unasked. Its documented calls give no way to hold ingestion back, and the 256th unmerged file
[spoils a table on a sound disk](damaged-stores.md). And it ingests one table at a time, so every user needed an argument for why tables
from different moments do no harm.

With `Index`, a checkpoint is one atomic step together with its owner's note. That removed the archive's checkpoint file, its check for
lost tables and its snapshots, and the store's two parsers. It runs on the `Disk` trait, so for the first time the simulated disk cuts
its power at every step. The lock file has 14 fewer crates, and an archive one setting fewer. It made the product's own code **longer**, by about 350 lines.

In a real archive (`cargo bench -p tallyline-archive`), on a shared machine:

| | Load average | Payments | A second | CPU a payment | Index, bytes a payment | Status p50, p99 |
|---|---|---|---|---|---|---|
| fjall | 70 to 120 | 9 million | 35,000 of 60,000 | 31.1 µs | 100 | seconds |
| `Index`, at the same time | 70 to 120 | 9 million | 33,500 of 60,000 | 30.4 µs | 108 | seconds |
| `Index`, later code | 36 to 48 | 6 million | 118,500 of 120,000, at most 0.27 s behind | 18.2 µs, on 2.2 cores | 96 | 2.3, 49 ms |

In the first two the benchmark itself was starved, and asked up to two minutes late, so they compare only CPU and bytes. The second failed the benchmark's
check, since four of its 183,000 requests got a connection error; no answer was wrong. An earlier run at 120,000 was starved too, and was stopped. 240,000 was not run.

## The audit's sort

Six million items of 144 bytes, fed and read by eight threads, in 64 MiB. Two runs each, at a load of 55 to 75.

| | CPU | Time | |
|---|---|---|---|
| Ours, 269 lines | 5.2, 4.9 s | 0.9, 2.0 s | Kept. |
| `grenad`'s sorter, one for each of eight shards | 12.5, 13.4 s | 10.9, 12.6 s | Threads wait while a shard is sorted, and every key must be written out as bytes. |
| `ext-sort` | 29.0, 28.7 s | 30.1, 37.4 s | One thread feeds it and one reads it. |

## Left

- There is no block cache and no Bloom filter. A lookup reads a few pages of each file whose range of keys covers it, from the system's
  cache. A cold disk was not measured.
- A merge rewrites whole files, so the largest needs as much free room as its table takes.
- A page is checked only when it is read or merged.
