# Checking an allowance once

## The problem

A payment has two signatures, and the bank's is the same from one payment of an account to the next. It is a third of the cost of checking.
[An earlier trial](../protocol/allowances.md) rejected remembering it, because that design also left allowances off the wire, and so had to keep each one whole: 1.8 GB.

There was also a cliff. An allowance under a bank's later key, or of a bank that was added, is no part of validity, and was checked in a batch for each bundle.
A batch of 600 payments in bundles of 120 went from 8.5 µs a payment to 12.7 with IFMA, and from 25 to 32 without. Every bank ends up there once it has changed its key.

## Options

| | Memory for 14 million | One guess passes | |
|---|---|---|---|
| Eight slots to a cache line, each with 16 bits for the account and 48 for the allowance | 160 MB, all touched at once | 2⁻⁴⁸ | Not built. A forgery under a later key costs its sender nothing. At 100,000 tries a second on each of 150 validators, one would pass in seven months. And 150 validators on one machine would take 24 GB. |
| **1,024 hash tables, from 32 bits for the account to 64 for its allowance** | 208 MiB, and it grows with use | 2⁻⁶⁴ | Chosen. The same attack takes 39,000 years. A new allowance replaces the account's old one. |
| The same with SipHash for SHA-256 | | | Not built. It would save about 0.15 µs, for one more library. |
| Fill the table from the log at a start | | | Not built. A validator must carry the peak from cold anyway, as on a payday that raises every limit. |

The 64 bits are of a hash over a secret, the network, the bank's key, the account and the whole allowance. Nothing is stored, and no format changes.
A payment that a validator refuses adds nothing, since a valid payment may have a forged allowance under a later key.

Allowances under later keys now share one second batch. It stays apart from the first, because such a forgery leaves its sender unpunished, and could spoil every batch.
If the second batch fails, each bundle is checked alone as before. So the worst that a forger can cause is the old cost and one batch more.

## What it gains

`cargo run --release -p tallyline-protocol --example batch_sizes`, on a Xeon with IFMA, and on the same with IFMA hidden from the program. Cells are µs a payment for checking alone, the best of 20 rounds, with three banks.

| Payments in a batch | No table | New payers | Known payers | New payers, later keys |
|---|---|---|---|---|
| IFMA: 48 | 13.2 | 13.0 | 8.6 | 14.3 |
| 600 | 9.0 | 9.3 | **6.7** | 10.8 |
| 2,000 | 7.8 | 8.1 | 5.6 | 8.8 |
| AVX2: 48 | 36.2 | 35.9 | 24.2 | 37.1 |
| 600 | 28.1 | 28.1 | **19.6** | 28.9 |
| 2,000 | 26.6 | 27.3 | 18.7 | 27.1 |

So a hit saves 26 to 30% of checking, and a miss costs about 0.3 µs. Later keys cost a new payer 17% more than first keys with IFMA and 3% without, where they cost 49% and 28%. A known payer pays no second batch at all.
[Two thirds](two-thirds.md) has the whole validator, on traffic in which one payment in ten brings a new allowance.

## From cold

**The table gives nothing until a payer comes a second time.** In a model with 14 million even payers at the peak, 8% of payments are hits after 10 s, 40% after a minute and 90% after five minutes.
The lab's default load has 14 million wallets, so a short run shows about 7% hits and no gain. `press --like-phones 10 --shape in-turn --wallets 50000 --warm-up-s 2` shows the warm case.
That table fits the processor's cache, which a full one does not. A bundle's lookups follow one another so that their misses overlap, but a full table was not timed.

How often real allowances change is unknown. So the table adds headroom, and the manual sizes a validator without it.
