# What a receipt is made of

## The problem

The log proves a vote with a seal and a Merkle path. 120 of those come to 29 kB, which at the peak is 3.5 GB a second to
wallets, against a goal of 16 kB and 3 ms to verify.

## Options

All four were built and timed at 150 validators, with bundles of 48 and 13 stamps to a seal. The BLS variants went as far
as signing, aggregating and verifying real receipts, but were never put on the network. The code is
`crates/protocol/examples/receipt_designs.rs` in commit 26616ff. Times are the best of 100 on one Zen 5 core, in two runs.

| | Bytes | Wallet, ms | Validator, µs a payment | Gateway, µs a payment | Readers and archives |
|---|---|---|---|---|---|
| Seal and Merkle path | 29,314 | 0.79, 0.93 | 0 | 15, 17 | nothing more |
| A signature on each stamp, as the log itself | 9,994 + 32 a vote | 0.68, 0.84 | 0.16 | 13, 16 | 375,000 signatures a second: 0.65 cores, and 36 MB/s more |
| **A signature on each stamp, for the sender only** | 9,994 | 0.68, 0.84 | 0.16 | 13, 16 | nothing more |
| BLS aggregate, no timestamps | 580 | 1.1, 1.4 | 2.9, 3.4 | 56, 62 | nothing more, but they cannot make one |
| BLS aggregate with timestamps | 1,540 | 27, 28 | 2.8, 3.6 | 597, 614 | the same |

The second row is the third's measurement with the chain's cost added: the cores are measured, the bytes are arithmetic.
Half-aggregated Ed25519 would give about 6 kB. It was not built, because no maintained library has it and we write no
cryptography of our own.

## Why the third

BLS aggregates cheaply only if all sign the same message, and each validator's timestamp differs. Without timestamps a
receipt has no sway range, so it proves finality and nothing about order; and it costs each validator 30% more, and a second
kind of key. With timestamps it is 120 pairings.

Signing stamps in the log would take readers past their 50 MB/s. But the log need not carry those signatures. The sender
of a bundle gets one, readers get seals, and both prove the same statement. A signed stamp that the log does not bear out is
a new kind of evidence.

## What it costs

There are two forms of vote to verify. A receipt fetched later from an archive is the 29 kB kind. A payment whose votes
are spread over several bundles has a larger receipt too.

## A wrong guess

That Ed25519 verification would be fast everywhere. On a Zen 3 without AVX-512 the same receipt took 3.8 ms, and BLS without
timestamps (1.4 ms) was the quickest. That led to a second Ed25519 back end for such processors.
