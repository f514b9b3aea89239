# The whole scheme as the benchmark

Its payers and tills are the lab's own. [Real clients](real-clients.md) have since taken its place as the measure of what users can be served.

**Problem.** The published 120,000 a second had no bank, till or settlement in it. The fleet signed its own allowances, and one full
reader stood for every payee. Measured apart, tills could be served at 2,800 a second, so the headline said nothing of half the main job.

## How payers get their money

| Option | Why not, or why |
|---|---|
| The product's wallet for each payer | A folder and an fsync for each of 2.4 million payers in a 20 s run. It would measure the generator's disks. Not built. |
| Fetch the allowance and sign when a payment is due | A phone has its allowance before it pays, so this adds a round trip that no payer waits for, and puts 35 µs of signing for each payment into the timed window. Not built. |
| **Real banks fund each payer with exactly its rows, and it signs ahead under the allowance that they gave** | Chosen. The fleet, its traces and its cheats stay as they are, and every allowance and balance is a real bank's. It leaves out the banks' load from phones that refresh a balance. |

Payments that are signed ahead cannot spend what arrives during the run. So merchants do that, live: after one payment in a hundred, the
merchant asks its bank until the allowance covers its takings, and pays them on. The same wait is the credit's latency. It starts only when
the till has heard, so it is an upper bound.

## How the books are checked

A payee's payments come from every shard. Sending each shard's sums for each account to one place would be 100 MB for a short run at the
peak. Each shard instead keeps, for each bank, the sum of all balances and the sum weighed by 64 bits of each account's key. Those add up
across shards, and the bookkeeper computes the same from the bank's own list of accounts. A cent in the wrong account shows. The cost is that
it names the bank and not the account: `--keep` and the bank's list find that.

## Limits met

A till has two streams. With a hard limit of 20,000 open files, one process holds under 10,000 tills, so the full 60,000 need shards.
