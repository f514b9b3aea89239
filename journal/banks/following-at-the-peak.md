# What following costs a bank at the peak

## The problem

At full size twelve banks kept eight cores 61 to 87% busy at 20,000 payments a second, and credits' p99 was 2.6 s. Each archive sent 80 MB a second at that rate, and 190 at the peak, where ids alone would be 10.
From a backlog, one bank credited only 37,000 payments a second.

## The roofline

A bank must check a quorum's signatures on every bundle that has a payment from or to it. At 1,000 bundles a second an average bank is in about 700, which is 84,000 signatures.
In large batches with the same 150 keys each takes about 2.7 µs with IFMA, by a profile: the key's part is shared, and the rest is decompressing R and a half-length multiplication. So the floor is about 0.23 cores, whatever the bank's own traffic.

## Causes

1. Each certificate was checked alone, at 6 to 7 µs a signature.
2. A payment that was 200 ms late made the bank leave its node. Until the next had answered, **all three archives sent whole pages,** and each was verified. So lateness made more work for the bank and for the archives.
3. With no node, or from a backlog, every archive's pages were fetched, verified and saved one after another: three times the work, and no overlap.

## What was done

| Change | Why |
|---|---|
| A node gathers a bank's receipts for 100 ms, and not 20 | Full batches, and a fifth of the syncs. It adds 40 ms to a mean credit. |
| A late payment is first asked of the next node, and of the archive only after 600 ms. Time in which the bank is itself checking does not count, up to 3 s. | The archives are what all banks share. 800 ms, as tills wait, would miss the second when two nodes hide a payment. |
| One archive, the *prover*, sends whole pages, and the others only ids | Another becomes one when its ids do not come in time, and steps down when it is second with them. Letting it depose the first would have let a liar do so by naming false ids. |
| Ids are asked for five times a second, and not twenty | They only check another source. |
| A prover's pages are fetched, checked and saved in three stages at once | |
| A Bloom filter of the accounts that were never opened | Each new account was sought in every run of the index. Rebuilding 3.6 million went from 97 s to 18 to 23, on different days. |
| Accounts are loaded on four threads | A restart went from 8.7 s to 4.3 to 7.1. |
| The newest rows of tables that are never scanned are kept in a hash map | Ordered inserts were 45% of the writer's 7.8 µs a credit. Live credits went from 88,000 a second to 98,000, in one run each on a starved machine. |

The first five were measured only together, and with [the batches](../wallets/delivery.md) that came at the same time. The runs are those of [the performance page](../../docs/performance.md#one-bank), in turn with the build before.
That build's nodes and tills were overloaded in these runs, so its delays are not the bank's alone.

| Two runs each | Before | After |
|---|---|---|
| Cores of three average banks | 0.47, 0.39, 0.57; 0.40, 0.36, 0.42, while falling behind | 0.34, 0.26, 0.40; 0.35, 0.28, 0.42 |
| Cores of a bank with a fifth of the accounts | 1.44; 1.39 | 0.98; 1.04 |
| Its mean credit, from the payment's date, in s | 1.57; 2.07 | 0.20; 0.22 |
| Its proofs from the archive | 138,992; 138,593 | 0; 0 |
| The archive's cores | 1.98; 2.02 | 1.46; 1.58 |

## On starved machines

At full size, with fifteen banks on eight slow cores that were up to 92% busy, the largest banks still fell 3 s behind, and then turned to an archive. Another fell 2 s behind without doing so, so the archive is not the cause.
By reading, a node's stream was a serial loop: a page has about 33 ms of a large bank's bundles, and took several hand-overs between threads that each waited for a core.
Now pages are read ahead, all that wait are checked together, and a bank that is itself behind keeps its node. **That has not been timed.**

## Not built

- **Checking only the newest seal of each log.** Logs are hash chains, so 120 signatures for each page and about 260,000 hashes a second would do: perhaps 0.05 cores. Nodes would have to relay the logs, in a new kind of stream.
  It is the way to go if many banks must share a machine. On a machine of its own, a third of a core does not justify it.

Floors would have risen late at a sustained peak. That was [mended afterwards](surveys.md).

## On an overloaded machine

Four runs with 3.6 million accounts had 16 cores of an overloaded machine. The first and third took their credits from a backlog, and only the last had the faster writer.

| | Each run |
|---|---|
| Accounts opened and funded a second | 9,900; 10,800; 10,000; 10,200 |
| The slowest freeze, ms | 345; 323; 518; 324 |
| Allowances a second; beside credits | 104,000 to 124,000; 66,000, 85,000, 109,000 and **48,000** |
| Credits a second | 105,000; **88,000**; 106,000; **98,000** |
| Ready again, s | 8.7; 5.8; 7.1; 4.3 |
