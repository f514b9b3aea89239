# Two thirds of the CPU, and a shorter wait

The aims were that a validator and its witness take two thirds of the µs a payment that they took at `1365d217`, and that their share of the payer's wait is little more than a check and one sync.
**Both were missed.** With known payers they take four fifths, and with new ones slightly more than before. This entry says where the rest is.

## The budget

One profile each under `press`, on a shared Xeon, with payments like real wallets' and nine in ten allowances known. The IFMA run had batches of about 240 and the other of 600.

| µs a payment | IFMA | AVX2 | Its floor |
|---|---|---|---|
| The signature library | 9.0 | 22.5 | 5 and 18, in batches of 2,000 on a quiet core |
| SHA-256 at the validator: id, leaf, tree, account and allowance, 19 blocks | 1.5 | 1.5 | 1.0 |
| The rest of checking: decoding, tables of what is known, copying | 2.2 | 3.2 | About 0.5 |
| The main thread: links, the table of ranges, the shorthand, signing votes | 3.7 | 3.4 | About 1.5 |
| The log's thread, nearly all in the kernel | 0.9 | 0.5 | One sync a seal |
| The witness: decoding and hashing again | 1.9 | 2.1 | 0.5 for 8 blocks |
| The witness: its link and disk | 1.4 | 0.9 | One sync a seal |

Outside the library and SHA-256 no function has over 2%, but for `memmove`, about half of which is the library's own.
Without IFMA, two thirds of 35.5 µs is 23.7, and the library alone takes about 20 of that with known payers, and 28 with new ones. So only another library could meet the aim.
What would do it is square roots in four AVX2 lanes, which none has.

## What changed

The validator and then its witness, in µs a payment, in turn with `1365d217`. One payment in ten brings a new allowance.

| | Before | After | Together |
|---|---|---|---|
| EPYC without IFMA, 100,000 a second, known payers | 41.8 + 3.0, 41.4 + 2.8, 39.8 + 2.8 | 34.0 + 2.9, 33.7 + 2.8, 31.0 + 2.7 | 0.81 |
| The same, every payer new | 39.3 + 3.0, 38.5 + 2.8, 40.6 + 2.8 | 42.9 + 2.7, 41.5 + 2.7, 42.0 + 2.8 | **1.06** |
| Shared Xeon with IFMA, batches of 600, known payers | 17.4 + 2.9, 16.0 + 2.9 | 12.3 + 2.6, 13.4 + 2.9 | 0.80 |
| The same with IFMA hidden | 32.5 + 2.4, 33.7 + 2.5 | 26.9 + 2.8, 28.2 + 2.8 | 0.85 |

| By itself | µs a payment |
|---|---|
| [Known allowances](known-allowances.md) | A hit saves 2.3 with IFMA and 8.5 without. A miss costs 0.3. |
| [The shorthand](bytes-to-the-witness.md) | It costs 0.4 at each end, by profile. The validator's end is on the main thread unless there are 12 checking threads, so it may lower the highest rate. That was not measured. |
| Keys, hashes and signatures pass through serde eight bytes at a time | About 0.5 at each end, by profile. Every other role gains too. |

## The wait

| ms, at 60,000 a second without IFMA | Mean | |
|---|---|---|
| Gathering | 3 | The timer rounds 5 ms up to 6. |
| Checking 360 payments on one thread | 16 | Three other threads may be idle meanwhile. |
| The witness, beside the local sync | 3 to 5 | A sync alone is 1 to 3. |

**Without IFMA, 150 waiting payments now go to a free thread at once,** where it took 600. That many take about one seal interval to check. When every thread is busy, batches are as large as before.
Cells are p50 and p99 in ms, and the validator's µs, in three turns on the EPYC:

| | Due at 600 | Due at 150 |
|---|---|---|
| `press`, 60,000 a second, four threads | 24, 40, 47.5; 26, 41, 51.7; 25, 40, 49.7 | 17, 26, 49.9; 19, 29, 57.8; 19, 31, 53.9 |
| `run`, six validators, 40,000 a second | 43, 69, 50.8; 43, 75, 51.6; 44, 76, 52.4 | 37, 61, 53.9; 37, 64, 53.0; 39, 64, 54.4 |

An earlier comparison at 60,000 a second is void: its host withheld a tenth of the time, and five of its six turns collapsed whatever the setting. In the last turn 150 was worse, at 64 and 104 against 53 and 86. So on a machine that is full it may cost more than it gains.

**Seals now leave evenly behind a slow witness.** Sixteen may be in flight. They all left within 80 ms, and the next bundle then waited for the rest of the round trip before its own began.
Now a seal follows the last by at least a fourteenth of the time that those in flight span. The rule keeps no estimate, so a stall leaves nothing to unlearn.
In a test with a round trip of 300 ms, the longest wait for a seal went from 226 ms to under 30. It was not run on real lines.

**A validator that is behind still takes an eighth of its queue in a batch.** A quarter was tried, since by arithmetic the batch size at which it keeps up would then need half the standing queue.
It was undone, because the simulator's `a_dead_gateway_s_payments_are_retried_before_their_votes_are_forgotten` then failed, with 2,880 receipts from archives. [Larger batches](validator-cpu.md#what-was-tried-and-left) had failed that test before.
So falling behind saves what it did: about 17% of checking with IFMA and 5% without, from batches of 600 to 2,000.

`validator_queue_seconds` now times the wait before the check, and `validator_answer_seconds` the validator's whole share.

## At a low rate

One validator at 400 payments a second, with its lab's usual readers, on the shared Xeon. Cells are the validator's and the witness's µs a payment, one run each.

| Seals at most every | `53a01c02` | `1365d217` | Now |
|---|---|---|---|
| 5 ms | 152 + 27 | 283 + 62 | 286 + 62 |
| 37 ms, as with 150 validators on one machine | 117 + 13 | 140 + 27 | 125 + 22 |

The cost is for each seal, about 1 ms, and not for each payment. **Most of the loss since the first version is more work:** a network has three archives where it had one, so the validator makes 1,350 writes a second where it made 700.
The witness's loss is the second hashing, a passage between two threads for each seal, and the scrubber's 700 reads a second. All of that is 1% of a core, and was left.
At these rates 150 validators take about 20 ms of a machine for each payment, and at best 4 ms for its signatures, so one machine cannot carry 8,000 a second with that many.

## Not built

| | Why not |
|---|---|
| A seal every 2 ms | At 8,000 a second it took a vote's p50 from 9 ms to 4, and its p99 from 16 to 7, for no more CPU at the validator. On a full machine it was worse. At full size every reader would check 75,000 seals a second, archives would store more, and the scrubber reads only 256 entries a second. A rule for small, quiet networks would be to wait twice as long as the last check took, between 2 and 5 ms. `seal_interval_ms` tries it. |
| The witness stores entries abridged, and hashes only if asked for them | It would save 1.5 µs. But the votes would then rot with the bodies, and today a validator can start again from a witness whose bodies are damaged. |
| Bodies go to the witness during the check | The entry would still queue on the same line behind later bodies, so only its own 1 to 4 ms are hidden. And copies and forgeries that are never logged would use the line. |
| An entry is written during the check | A start signs whatever either disk holds, so it would sign forgeries. |
| SHA-256 in 16 lanes | The library needs AVX-512 and equal lengths. It would save about 0.25 µs. |

## Wrong guesses

- That serde and copying hid several microseconds. They were about one, and the shorthand spent most of that.
- That a table's growth under its lock makes a run's first second slow. The ring of known payments grows only above 130,000 a second. That second is still unexplained.
