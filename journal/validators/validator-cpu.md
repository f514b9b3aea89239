# Where a validator's CPU goes

Superseded by [Two thirds](two-thirds.md) for the profile, and by [Checking an allowance once](known-allowances.md) for allowances.

Superseded by [A witness that keeps no payments](slim-witness.md) where it speaks of batches that gather for longer.

## The problem

With 29 of 150 frozen at the peak, the slowest validators ran out of CPU. A profile of a real one at 120,000 payments a second, from 16 gateways,
put three quarters of its time on the threads that decode, hash and check signatures, an eighth in the kernel, and 5% in the range table. TLS and
checksums came to under 1%.

The machine, a Zen 5 with IFMA, was shared, and the same program cost from 11 to 18 µs a payment from run to run. So each comparison here is
between validators of both kinds **in one run**, taking the same bundles on the same cores.

## Two things that it did in vain

**Its batches were small.** They were full at 384 payments, said to be as cheap as batches get. They are not, since the library has a large fixed cost.
`cargo run --release -p tallyline-protocol --example batch_sizes` gives, at best:

| Payments in a batch | 48 | 120 | 240 | 384 | 600 | 1,000 | 2,000 | 4,000 |
|---|---|---|---|---|---|---|---|---|
| µs a payment | 9.5 | 8.6 | 7.1 | 6.1 | 5.6 | 5.3 | 5.0 | 5.1 |

A validator that fell behind only spread the same small batches over more threads. Now each batch that is still being checked doubles the time that
the next one gathers, from 2 ms to 16, and its size, up to 2,000. One with time to spare works as before, and one that is short of it gets cheaper.

**It checked every copy.** Hedges and retries were 6 to 23% on top of the load in the fault runs, and came when there was least time for them. It now
remembers the Merkle leaves of the last 262,144 valid payments, in 10 MiB. A leaf covers both signatures, so the same bytes are all that it skips.

| Every payer new | Copies | Before, µs a payment | After (`88f8710`) | |
|---|---|---|---|---|
| 120,000 a second | none | 16.4, 16.5 | 14.3, 14.3 | 13% less |
| The same, with the load generator starved and bursty | 10% | 12.8, 12.5, 12.7 | 10.6, 11.2, 10.5 | 15% |
| | 14% | 14.3, 13.7, 13.8 | 11.3, 11.6, 11.7 | 17% |
| | 15% | 13.0, 13.3, 13.0 | 10.9, 10.8, 10.8 | 18% |
| | 17% | 17.8, 17.6, 17.8 | 14.9, 15.2, 14.8 | 16% |
| 90,000 a second | 6% | 11.5, 12.2 | 11.0, 11.4 | 6% |

Without IFMA the gain is smaller, and a large batch takes long enough to show. These are three alternate runs of six validators on a 32-core EPYC.
In those marked †, its host was short of CPU.

| | Before: µs a payment | p99, ms | After: µs a payment | p99, ms |
|---|---|---|---|---|
| 20,000 a second | 56†, 55, 52 | 47†, 45, 42 | 55†, 52, 56† | 47†, 44, 48† |
| 60,000 a second | 45†, 47, 48 | 3,031†, 70, 64 | 43†, 43, 43† | 144†, 80, 1,696† |

Optimising the whole program at link time took off another 5%: 11.9, 11.8 and 12.0 became 11.3 in all three. The build is much slower, so that is the
`dist` profile and not `release`.

## Waiting for memory, and a build for IFMA

The range table's 5% is nearly all cache misses, one after another, since hashing the next account kept the processor from looking ahead. Now a bundle's accounts
are hashed first and then fetched together, and the table takes 1.7%. It is on the one thread that also makes seals. An earlier try, below, saw no gain, which at this size
only shows with both kinds in one run. The signature library chooses IFMA at run time, and so cannot inline across its own calls; `.cargo/ifma.toml` lets it.

Four validators, one of each kind, at 120,000 a second from 16 gateways, in three runs on a shared machine. In µs a payment:

| | The whole validator | The thread that seals |
|---|---|---|
| Before (`1271b2e`) | 13.0, 12.7, 13.6 | 3.4, 3.3, 3.6 |
| Fetched together | 12.8, 12.6, 13.4 | 3.0, 2.9, 3.1 |
| And the `dist` profile | 12.2, 12.2, 12.7 | 2.9, 2.8, 3.0 |
| And built for IFMA | 11.7, 11.5, 12.4 | 2.9, 2.8, 3.0 |

That is little. Over half of what is left is inside the signature library, and the signature on each stamp is about 2%.

## What was tried and left

| | |
|---|---|
| Batches of 2,000 whenever that many wait | One slow thread then takes 167 ms over each, and a dead gateway's payments were forgotten before their retry. `crates/sim/tests/stalls` caught it. |
| A hash set for the leaves | 4% of the profile, in cache misses. The ring that replaced it touches one small table. |
| Remembering allowances | It costs 10% when payers are new; see [allowances](../protocol/allowances.md). |
| 4 ms between batches at the least | From 4% less to 2% more, in three runs. It stays a setting. |
| Touching a bundle's accounts before stamping it | No gain in three runs, with at most 3 million accounts. |
| Keeping freed memory for 10 s (`MIMALLOC_PURGE_DELAY=10000`) | A quarter fewer page faults, but only 1 to 6% of the CPU, and memory is already near its limit. Worth trying where faults are dear. |

## Wrong guesses

That hashing a payment more than once was the waste. Decoding, its id, its leaf and the tree come to 0.7 µs together.
