# Towards a million payments a second in one validator

## The problem

A validator saturated at 485,000 payments a second. One thread voted, sealed and served every link, and only four checked signatures.
The aim was 1,000,000 on 16 cores, at 10 µs a payment, in 5 GiB with 50 million accounts. **It has not been reached.**

| Roofline for a payment, by arithmetic | |
|---|---|
| Two signatures: three points to decompress, and their share of one large sum | 7.8 µs on a quiet core with IFMA, by profile |
| About 15 blocks of SHA-256, and decoding | 1.3 µs |
| 290 bytes in, 400 to the witness and 400 to disk | 0.7 µs |
| On the one stamping thread: three misses of the cache, and 400 bytes copied | 0.4 µs, of the 1 that the rate allows |

So 10 µs leaves nothing to spare, and the stamping thread sets the rate.

## Each change by itself

`tallyline-lab press` was written for this. These are three runs in turn, with 1.5 million a second offered for 2.5 s, on 16 cores of a quiet EPYC without IFMA.
Signatures take 30 µs there, so the rate shows little after the third row. Read the threads' times, in µs a payment.

| Each on top of the last | Payments a second, in thousands | Stamping thread | Witness's writing thread |
|---|---|---|---|
| Before | 120, 128, 127 | 2.95, 2.60, 2.57 | 0.62, 0.56, 0.57 |
| Both disks at once | 115, 127, 118 | 3.07, 2.71, 2.94 | 0.64, 0.57, 0.61 |
| Links on their own threads, and 12 checking threads for 4 | 328, 338, 328 | 2.09, 1.80, 1.94 | 0.64, 0.59, 0.62 |
| The witness reads while it syncs | 369, 324, 334 | 1.60, 1.89, 1.82 | 0.24, 0.27, 0.27 |
| Workers hash accounts and extract what a vote needs | 368, 323, 323 | 1.40, 1.58, 1.71 | 0.25, 0.26, 0.27 |
| No allocation for a yes; buckets grow in steps | 372, 354, 337 | 1.30, 1.34, 1.45 | 0.24, 0.25, 0.25 |
| Memories sized by time | 346, 357, 341 | 1.40, 1.34, 1.44 | 0.25, 0.25, 0.26 |

Workers then also took over the encoding of yeses, which was not timed alone. On a crowded machine with IFMA, the last five changes together took the thread from 2.81, 2.82 and 2.77 to 1.92, 1.84 and 1.88.

**Both disks at once.** The writes were in series only because the slim witness had no bodies. A start already copied the longer log to the shorter, whichever that was.
One thing needed care: a witness that is ahead may ask for a damaged entry which the local disk does not have yet, and must not be told that it is lost.
The simulator passed 2,000 ordinary seeds, and 1,000 in which validators and witnesses lose their disks in turn.
At 120,000 a second the median time to a vote went from 207, 307 and 330 ms to 54, 123 and 79. But both builds were at their limit there, so that says little. With all changes it was 29, 34 and 35.

**Waking.** With links on other threads, each bundle would wake the stamping thread. So it does not listen while a batch is gathering, and empties its inbox whenever it wakes.

**Sizes.** Original votes are now kept for 30 s, up to 36 million. Checked signatures are known for 2 s, up to 2 million. The feed's tail has 1.5 s, up to 512 MiB.
Each is as small as before at 120,000 a second. Larger constants would have cost every validator a gigabyte, even 150 of them on one machine.
With 15 million new accounts at 337,000 a second, a validator peaked at 1,609 MiB.

**Fetching accounts 32 at a time.** A whole bundle's were fetched together, and the profile still showed misses when their turn came. With IFMA on a busy machine, in turn, the stamping thread took
1.36, 1.16 and 1.18 µs before, and 1.02, 1.00 and 1.10 after. A quarter of what is left grows the table, since nearly every payer of a short run is new.

**Rows in place of buckets.** Allocating, growing and fetching the buckets of the range table took 57% of the stamping thread. Now a shard's rows lie end to end, with an index beside them.
Each cell is that thread's µs a payment, in turn with buckets, on a busy machine with IFMA. Memory was 2 to 12% higher with 4 million accounts.

| | Buckets | Rows |
|---|---|---|
| With `hashbrown` as the index | 1.16, 1.17, 1.10 | 1.16, 1.16, 1.06 |
| The same, both with huge pages | 0.96, 0.95, against 1.05, 1.00 without | 0.94, 1.05 |
| **With tag and start in one slot, and a vote's facts and the rows' end fetched ahead too** | 1.06, 1.08, 1.08 | 0.99, 1.01, 0.91 |

The first try only moved the waits for memory, from the allocator to the index's two arrays and the end of the rows. Huge pages stay off, since they took a fifth more memory here and three times as much in small nodes.

## What failed, and wrong guesses

- That the links were most of the thread's work, and that moving them would give 0.9 to 1.2 million. They were a third.
- Compact bodies fill the strangers' share of the log later, so their express batch began too late. The first fix started it whenever their queue was 250 ms long.
  Under a small quota it then never stopped, and a simulated load test lost throughput. The queue is now counted in payments.

## What is left

- The stamping thread's profile is flat, so 1.0 µs, or 900,000 a second, is near what one thread gives. Among only 500,000 payers, buckets held 956,000 and 1,055,000. The next step is to vote on several threads, by shard of the range table. Banks' quotas span shards, and would have to be settled first.
- The scrubber reads about as many entries as are written, so at a million a second each disk also reads 500 MB/s.
- **The worse tail with 150 validators on one machine is not explained.** One suspect, from reading alone: every link that is silent for 400 ms dials its peer, so a starved machine gets thousands of connections just when it has no time.
