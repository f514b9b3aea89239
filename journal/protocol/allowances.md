# Allowances travel with every payment

Superseded in part by [Checking an allowance once](../validators/known-allowances.md): validators now remember that a signature held.

## The problem

A payment carries its bank's signature: about 70 of its 226 bytes, and one of the two signatures that each of 150 validators
checks. A payer's allowance rarely changes, so this looked like a third of the bandwidth and half of the CPU, wasted.

## The two designs

**Carried** is what we have. **Sent once** is in commit `5931419`, and the next commit removes it. A gateway leaves out each
allowance that it has seen a quorum vote on. A validator keeps every account's newest one, puts it back, and skips the bank's
signature. If it lacks one, it asks for the bundle whole. Wallets still send the allowance, and logs still hold it, so that
a reader can check a bundle alone.

`bench/allowances.sh` in that commit runs one round: six validators with witnesses, three gateways and a reader, at 40,000
payments a second for 20 s. These are three rounds on an idle 32-core EPYC without IFMA. Every payment was confirmed, and the
history had no violation.

| Wallets | Design | Signatures skipped | Bytes to a validator | Validator, µs a payment | Validator, MiB | Gateway, µs | p99, ms |
|---|---|---|---|---|---|---|---|
| 14 million, uneven | **Carried** | | 226 | 44.0, 43.9, 42.6 | 214, 214, 220 | 20.5, 20.8, 20.1 | 63, 63, 63 |
| | Sent once | 7% | 219 | 45.7, 45.5, 44.9 | 393, 390, 390 | 21.0, 21.2, 20.7 | 68, 63, 62 |
| 30,000 | **Carried** | | 227 | 42.7, 43.9, 42.4 | 169, 166, 164 | 20.3, 21.2, 20.2 | 62, 62, 61 |
| | Sent once | 96% | 161 | 34.2, 34.2, 33.2 | 154, 159, 160 | 20.3, 20.3, 19.7 | 56, 57, 61 |

Twenty seconds understates how many payers a long-running validator would know, so the second pair stands for that. It flatters
the design: the table fits the CPU's cache, and no allowance is ever raised. There **sent once wins**, by 21% of the CPU and 29% of the bytes.

With IFMA signatures are cheap and cache misses are not. These are three validators of each kind in one run, taking the same bundles
whole, on a Zen 5 shared with other work. So the second column is also what a plain cache of verdicts would cost.

| µs a payment | Every allowance checked | Known ones skipped |
|---|---|---|
| Every payer new, 100,000 a second | 11.8, 11.7, 11.7 | 12.9, 12.9, 12.9 |
| 14 million wallets, 80,000 a second | 14.4, 14.6, 14.4 | 15.6, 15.7, 15.7 |
| 30,000 wallets, 80,000 a second | 13.1, 13.1, 13.4 | 12.0, 11.9, 12.2 |

Last, a restart, on that same machine: 30,000 wallets at 10,000 a second, one of six validators killed for a second, and another killed
two seconds after it came back, so that the first was needed. Three alternate runs:

| | Bundles that it had to ask for again | Its bytes for each payment stamped | p99, ms |
|---|---|---|---|
| **Carried** | 0 | 227 | 37, 26, 31 |
| Sent once | 542, 679, 697 | 366, 433, 435 | 1,401, 35, 42 |

The one slow run was not explained, and may have been the machine.

## Why carried

- The most that sent once can save is 9% of a validator's CPU with IFMA and 21% without. When nearly all are new it costs 10% and 4%,
  and the peak has to be carried then too.
- To know every payer a validator must keep them all, since a payment's id covers its allowance. That is 1,808 MiB for 14 million
  (measured in one process, commit `26616ff`), more than its whole budget.
- A smaller table does little. Drawing 29 million payers from the lab's uneven distribution, 6% had paid within the last quarter of a
  million payments, 12% within a million, and 29% within four million. By the rows above, with IFMA it takes about a half to break even.
- What a validator can vote on would depend on what it had been told before. One that was away is sent bundles twice, just when it is needed.

## The wrong guess

That two signatures cost twice what one does. A bank's signatures share a key, and a batch folds those together: in a batch of 1,000
the payer's costs 3.5 µs and the bank's 1.8.
