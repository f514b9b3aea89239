# Packing the journal into periods

## The problem

With 150 validators, an ordinary day of 1,157 payments a second has 8.6 seals and 91 stamps for each payment. The journal took 4,550 bytes a payment, and the index 1,050 to 1,170
more, where the manual said 430 in all. Nearly all of it repeats: a header follows from the one before it and from its stamps, and a bundle's name is written 150 times.

[The plan](third-year.md) says where this step belongs.

## The floor

| For each payment | Bytes |
|---|---|
| The payment in its small bundle, and its outcome | 290 |
| Its rows by id, payer and payee | about 150 |
| 8.6 signatures | 550 |
| Sum | 990 |

The goal was 1,040, a fifth of what had been worked out. That leaves 50 bytes for 8.6 headers and 91 stamps and their index, so it cannot be met while every signature is kept. Idle, a seal would have to take 15 bytes, and its signature has 64.

**Why every signature is kept.** A later seal vouches for what an earlier one *says*. But a receipt quotes the signature of the very seal, and so does evidence: a hidden vote that claims a heartbeat's
number is proved false by that heartbeat's signature, whenever its receipt turns up. Any seal can also be the head of a cut, or end a page for a reader. To drop signatures, votes and evidence need a form that goes through later headers,
in every verifier. That is a change of the protocol, and is in the plan. To halve the seals would put up to 15 ms on each payment.

## When to pack

| Option | |
|---|---|
| As each record is written | Reading a record then needs its predecessors and its bundles, so one flipped bit spreads, and a salvage cannot go on without an index. A mended record must have the same length. It is work on the writer's thread, and old journals stay large. |
| A general compressor over finished files | It cannot know that one hash follows from the bytes before it. An idle log would hardly shrink. |
| **Each finished file, in the background, with every entry at its old address** | Chosen. Nothing above the journal changes: not the index, cursors, the scrubber or a salvage. Old journals are packed like new ones, so there is no migration. |

[block.rs](../../crates/archive/src/disk/period/block.rs) has the format, and [packing.rs](../../crates/archive/src/disk/journal/packing.rs) the steps. Every block is unpacked and compared before it is written, and the file is read back from the disk before the original goes.

## What attacking it changed

- **A block that is unpacked as a whole** would take 2 ms. Readers and audits ask for one log at a time, so each block would be unpacked 150 times. Each validator's records are therefore a *strand*, which is read alone.
- **One checksum for a block** would turn any flipped bit into lost outcomes, and so into a salvage. Each strand and each other entry keeps its own. Only the head, a fifteenth of a block, is shared.
- **Mending.** A period never changes. My first idea, to unpack a damaged one, would have written zeros for a read error that might have passed. What is mended goes into a plain file beside it, and a read takes whichever is whole.
  That one rule also covers a crash at any step, and a backup that has half of a file and all of its period.
- **A salvage** would have needed room for an unpacked copy, four times the journal. It packs as it goes.
- **An older release** would take periods for lost files, and salvage. An empty file makes it stop.

## What I got wrong

**The first receipt from a period took 32 ms.** I had assumed that the journal is in the order of time. One that is *filled* has half a second of one log, and then of the next, so a strand had hundreds of records to hash.
Now a strand ends after about eight, is hashed only as far as it is read, and the writer sorts each batch by time. That also shortens the differences in the index.

**The scrubber** unpacked all that it read, and so covered far less in its fifth of a core. It now checks only checksums.

## The index

Each record had a row of 27 bytes. A row now has 64 records, at about 3.5 bytes each. A plain ballot lost two bytes of its eight. What is left is mostly tallies, which repeat each seal's validator, address and time for each of its ten bundles.
By arithmetic, LZ4 on their blocks would save a sixth of the total, and rows of 16 tallies with a shared list of seals a fifth, at 16 times the decoding for each look-up. Neither was built. An index for each period can drop them: see the plan.

## Measured

`benches/age.rs` gives release builds the same scripted logs of 150 validators. The archives are real, and the validators are not: 150 real ones did not fit beside the other work on this machine, whose load was about 100 on 32 cores.
The archives had three shared cores with IFMA, so CPU times are good to about a tenth, and wall times say little. *Before* is `1365d217`. Periods were small, so that short histories were packed.

| Bytes, journal + index | Before | Now | Goal |
|---|---|---|---|
| Idle, GB a day | 20.1 + 3.3 | 9.8 + 0.55 | 1.8 |
| 1,157 a second in 700 bundles, for each payment | 4,549 + 1,051 | 1,044 + 655 | 1,040 in all |
| The same in a journal that was filled later | 4,551 + 1,164 | 1,169 + 660 | |
| The peak, for each payment | 339 + 145 | 239 + 132 | |

At ordinary load packing alone saves 3,500 bytes a payment, the index's rows 380, and the sorting about 30 more, or 260 in a journal that is filled.

| What it costs, at ordinary load | Before | Now |
|---|---|---|
| An old receipt | 1.3 to 1.6 ms | 4.2 to 4.8 ms |
| Serving an old log, µs a seal | 4.6 to 6.5 | 9.2 to 10.5 |
| Filling from another archive, packing included, µs a seal | 18 to 20 | 26 to 30 |
| Following live, packing included, µs a payment | 467, 513 | 477, 504 |

Packing takes about 5 µs a seal, at a low priority. To pay for that, an archive that keeps up with the logs now lets input gather for 5 ms instead of 2. Each turn wakes several threads, and a signature in a batch of twenty costs 13 µs.

| Following live, µs a payment | Before | 2 ms | 5 ms | 10 ms |
|---|---|---|---|---|
| 6 validators, 8,000 a second, too short to pack | 38.6 | 38.0 | 29.5 | 25.5 |
| 150 validators, 1,157 a second, packing | 513 | 539 | 504 | 454 |

A record passes about four such waits, so by arithmetic an archive learns of a payment some 12 ms later than before, and would 32 ms later at 10 ms. No ordinary payment waits for an archive. A till does when no delivery node answers, and so does a `fresh` list. So I stopped at 5 ms.
