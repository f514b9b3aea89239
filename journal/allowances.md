# Allowances travel with every payment

## The problem

A payment carries its bank's signature: 68 of its 216 bytes, and one of the two signatures that each of 150 validators
checks. A payer's allowance rarely changes, so this looked like a third of the bandwidth and half of the CPU, wasted.

## Options

One process checked 1.2 million payments from 14 million wallets and 150 banks of uneven size, in batches of 240, under each
treatment. The code is `crates/protocol/examples/allowance_designs.rs` in commit 26616ff; the two that lost were never put on
the network. Each cell is µs a payment in two runs on a busy Zen 5 machine, and bytes on the wire.

| Payers | Seen before | **Carried** | Carried, verdict cached | Sent once |
|---|---|---|---|---|
| Uniform | 4% | 8.7, 9.2; 216 | 8.1, 8.7; 216 | 9.1, 9.7; 213 |
| A tenth from a few busy ones | 9% | 11.5, 9.4; 216 | 10.3, 9.5; 216 | 8.7, 9.7; 210 |
| All Zipf | 65% | 8.1, 8.8; 216 | 7.2, 9.2; 216 | 7.2, 9.1; 172 |

The differences in time are no larger than those between runs, even when two payers in three are known.

## Why carried

- A bank's signatures share a key, and a batch folds those together, so the second signature costs far less than the first.
- Ten seconds of traffic understates how many payers a long-running validator would know. But to know them all it must keep
  them all, since a payment's id covers its allowance: 1,808 MiB for 14 million, more than its whole budget.
- Validity would depend on what a validator had been told before. One that was away could not vote at once, and a reader could
  not check a bundle alone. That is the property which the rest of the design rests on.
- The peak has to be carried when every payer is new anyway, and then no cache helps.

## The wrong guess

That two signatures cost twice what one does.
