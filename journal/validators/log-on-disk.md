# The log on disk

A validator and its witness each sync every seal before it is released, so the log's sync is on every
payment's path. One process needs about 200 syncs and 30 MB a second. A 150-validator network on one machine
puts 300 such logs on one disk.

## Format

Segments of records, each record a 40-byte header, a head and a payload, with a CRC-32 for each of the three.

- **Metadata is in file names.** A manifest would need its own torn-write story. A reset is the creation of one
  segment with a higher epoch, and "this log owes records up to n" is an empty file. Both are atomic for free.
- **Headers chain**, and their checksum covers the epoch, so left-over bytes do not pass for records.
- **Each header says how far the log was synced when it was written.** Recovery checks only records above that
  mark. A head or payload that rots below it is reported as corrupt instead of being dropped as a torn tail.
  A rotten *header* in the last segment, or rot in the last sync's records, still looks like a torn tail. The
  log is then an old disk, which the witness covers. A log with no second copy [notes its length](../archives/damaged-stores.md).
- **No index on disk.** A closed segment is indexed from its headers when first read, and 16 such indexes are kept.
- **Readers see only synced records**, so nothing can be served that a power loss would take back.

## Making syncs cheap

One 32-core virtual machine, ext4 without a journal, while other builds were running; so the figures are noisy,
and every run is shown. The first table is from a throw-away C loop of `pwrite` and `fdatasync`, for 3 s a run.
Latencies are p99 in ms.

| | 12 writers, 280 kB at 100/s | CPU a sync | 300 writers, 24 kB at 50/s | 300 writers, 12 kB at 100/s |
|---|---|---|---|---|
| Plain append | 0.8 | 241 µs | 67, 80, 8, 75, 30, 73 | 11,700 syncs/s |
| `fallocate` | 0.6 | 188 µs | 5, 4, 5, 6, 5 | 12,900 |
| `fallocate`, length unchanged | not measured | | 4, 5, 6, 6, 51 | not measured |
| `O_DIRECT` | 0.8 | 135 µs | 6, 7 | 18,000 |
| `O_DIRECT` and `fallocate` | 0.7 | 156 µs | 5, 5, 4 | 23,100 |
| Dropping written pages from the cache | 5.2 | 374 µs | not measured | not measured |

The ceiling is syncs, not bytes: 12 writers of 2 MB reached 2,300 MB/s for 3 s (which the host may have been
caching), but 300 writers get 10,000 to 15,000 syncs a second in all, and past that each takes over 20 ms.

We reserve 4 MiB ahead without changing the file's length. It is invisible to the format and to recovery.
`O_DIRECT` has the higher ceiling, but needs aligned buffers and would send every reader of the log's tail to the
disk. It matters only with hundreds of logs on a disk, which no deployment has.

The real log, 300 writers of 24 kB at 50/s (`cargo run -p tallyline-store --example writers`), two runs each:

| Reserved ahead | Syncs a second, of 15,000 | p50, ms |
|---|---|---|
| Nothing | 9,700; 10,100 | 29; 22 |
| As much as the file holds | 11,600; 11,800 | 24; 24 |
| 4 MiB | 14,900; 13,000 | 1.2; 2.7 |
| 16 MiB | 14,900; 11,100 | 1.5; 22 |

## Wrong guesses

- That the 342 MB/s which one `dd` got was the disk's limit.
- That doubling the reservation would do as well as a fixed one. It gave little of the gain.
- That dropping written pages would help. It made the p99 six times worse.

Not measured: the time to open a log of many gigabytes from a cold cache.
