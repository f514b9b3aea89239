# Which Ed25519

## The problem

Every validator checks two signatures for each of 120,000 payments a second, which is most of its work. And all must reach
the same verdict on a crafted signature, whatever batch it lands in, or an honest validator could be convicted of voting
for a forgery.

## Options

Measured before the code was written, on one Xeon core with AVX-512 IFMA. Each cell is µs a signature, for distinct keys.

| Batch of | 16 | 64 | 256 | 1,024 | On 1,308 edge cases |
|---|---|---|---|---|---|
| **commonware-cryptography-curve25519** | 9.9 | 7.2 | 7.3 | 5.5 | ZIP 215 |
| The same, without IFMA | 33 | 28 | 22 | 19 | |
| **ed25519-zebra** (AVX2) | 24 | 22 | 19 | 18 | The same verdicts as the first |
| ed25519-dalek (AVX2) | 26 | 25 | 21 | 18 | Batch and single verdicts differed on 161 |

## Choice

The first, which is three times as fast. It calls itself alpha, so the protocol specifies ZIP 215 and not a library, and
`crates/protocol/tests/signatures.rs` holds it to the second's verdicts. Keys of small order are refused on top, since anyone
can sign for them.

## A wrong guess

That one library would do. On a Zen 3, which has no IFMA, the first falls back to portable code: six validators filled a
32-core machine at about 55,000 a second. Batches now go to ed25519-zebra on processors with AVX2 and no IFMA, which took a
validator from 71 to 48 µs a payment in three alternating runs. The verdicts are the same, so validators need not agree on
the choice.

Three alternate runs of each on that machine, with six validators at 40,000 payments a second:

| Batches checked by | Validator, µs a payment | Gateway, µs | p99, ms |
|---|---|---|---|
| Portable code (`ff28341`) | 71, 70, 72 | 34, 35, 35 | 59, 98, 73 |
| AVX2 (`151346b`) | 48, 53, 48 | 22, 25, 22 | 51, 52, 51 |

The machine then carried 70,000 a second. With IFMA a validator takes 15 µs at peak, so the fallback is no substitute for it.
The tests put every crafted signature through both libraries' batches, whatever CPU runs them.
