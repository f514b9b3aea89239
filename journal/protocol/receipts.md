# What a receipt is made of

## The problem

The log proves a vote with a seal and a Merkle path. At the peak 120 of those come to 29 kB, which is 3.5 GB a second to
wallets, against a goal of 16 kB and 3 ms to verify.

## Three designs on the real network

- **Sealed.** A validator answers with its seal and the stamp's path, and signs nothing more.
- **Signed.** It also signs the stamp, for the bundle's sender only. This is what we have.
- **BLS.** It signs the stamp with BLS (blst), without its timestamp. The gateway adds up a quorum's signatures.

The first and last are in commit `74ebc35`, and the next commit removes them. `bench/receipts.sh` in that commit runs one round of 10 s
each, with gateways, witnesses, a reader and an archive. These are three rounds on an idle 32-core EPYC without IFMA. Every payment was
confirmed, and the history had no violation. Sizes and times to verify are the medians of stand-alone wallets. CPU is in µs a payment.

**150 validators, 1,000 payments a second**

| | Bytes | To verify, ms | Validator | Gateway | Reader | Archive | p99, ms |
|---|---|---|---|---|---|---|---|
| Sealed | 20,181 | 4.3, 4.2, 4.1 | 97, 96, 95 | 588, 582, 570 | 355, 342, 334 | 341, 335, 323 | 85, 85, 85 |
| **Signed** | 9,619 | 4.2, 3.9, 3.9 | 101, 95, 96 | 580, 541, 544 | 355, 326, 324 | 344, 314, 317 | 89, 83, 84 |
| BLS | 477 | 2.1, 2.1, 2.0 | 117, 114, 114 | 511, 494, 491 | 358, 337, 330 | 344, 330, 321 | 89, 83, 83 |

**6 validators, 40,000 payments a second**

| | Bytes | To verify, ms | Validator | Gateway | Reader | Archive | p99, ms |
|---|---|---|---|---|---|---|---|
| Sealed | 1,250 | 0.40, 0.39, 0.37 | 43.7, 43.1, 41.6 | 20.2, 20.0, 19.2 | 9.1, 8.9, 8.5 | 7.2, 7.0, 6.8 | 60, 61, 61 |
| **Signed** | 876 | 0.38, 0.37, 0.36 | 43.5, 42.1, 42.1 | 20.0, 19.3, 19.5 | 8.5, 8.4, 8.6 | 6.8, 6.6, 6.8 | 61, 58, 58 |
| BLS | 555 | 1.9, 1.8, 1.9 | 46.1, 45.2, 45.7 | 24.2, 23.8, 24.1 | 9.2, 8.9, 9.3 | 7.2, 6.8, 7.3 | 70, 68, 69 |

Readers took the same bytes under all three, since the log is the same. A seal holds few stamps at 1,000 a second, so paths are short.
None of the losers was run with 150 validators at the peak.

## In one process

Earlier, and only this way, the same designs and two more were timed in the peak's proportions: 150 validators, bundles of 48 and 13 stamps to
a seal. The code is `crates/protocol/examples/receipt_designs.rs` in commit `26616ff`. Times are the best of 100 on a Zen 5, with IFMA, in two runs.

| | Bytes | To verify, ms | Validator, µs a payment | Gateway | Readers and archives |
|---|---|---|---|---|---|
| Sealed | 29,314 | 0.79, 0.93 | 0 | 15, 17 | nothing more |
| **Signed** | 9,994 | 0.68, 0.84 | 0.16 | 13, 16 | nothing more |
| Signed stamps as the log itself | 9,994 + 32 a vote | 0.68, 0.84 | 0.16 | 13, 16 | 0.65 cores, and by arithmetic 36 MB/s more |
| BLS | 580 | 1.1, 1.4 | 2.9, 3.4 | 56, 62 | nothing more, but they cannot make one |
| BLS with timestamps: 120 pairings | 1,540 | 27, 28 | 2.8, 3.6 | 597, 614 | the same |

Half-aggregated Ed25519 was **not built**: we found no library that does it, and write no cryptography of our own. By arithmetic it drops
32 bytes from 119 of the 120 signatures, which leaves 6.2 kB of the 10.

## Why signed

Against sealed it halves the receipt, or better, and its cost to a validator is lost in the noise.

BLS is the real rival. **At 150 validators it is the best for wallets:** a twentieth of the bytes, and without IFMA half the time. It lost on three things.

- Signatures add up only if all are over one message, and each validator's timestamp differs. So its receipt has no sway range. It proves
  finality and nothing about order, and a reader cannot take it as votes.
- It costs a validator about 0.2 ms a bundle: 18% and 7% more CPU above. At the peak's 2,500 bundles a second that would be 3 to 4 µs a payment
  on top of 11, and validators' CPU is what the network runs out of first.
- It needs a second kind of key, and an archive cannot make one from the log.

Signing stamps in the log would take readers past their 50 MB/s. But the log need not carry those signatures. The sender
of a bundle gets one, readers get seals, and both prove the same statement. A signed stamp that the log does not bear out is
a new kind of evidence.

## What it costs

There are two forms of vote to verify. A receipt fetched later from an archive is the sealed kind, unless the client asks for it
[packed](../../docs/protocol.md#packed-receipts). A payment whose votes are spread over several bundles has a larger receipt too. Without IFMA a
receipt takes 4 ms to verify, which misses the goal.

## Wrong guesses

That Ed25519 would be fast everywhere. Finding that it was not led to a [second library](ed25519-library.md).

That BLS would cost a gateway four times as much. Most of that was decompressing 120 signatures. Sent uncompressed, 48 bytes longer, they
cost it a tenth less than Ed25519 at 150 validators without IFMA.
