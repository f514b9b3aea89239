# Delivery nodes hedge for one another

**The problem.** At full size a till's p99 was 94 to 189 ms behind its payer's. The nodes were only 60% busy, but hosts withheld up to 44% of a node's time.
One machine shows the same tail: freezing one of three nodes for two fifths of the time (`--fault stutter`) took p99 from 18 ms to 126. A node's profile is flat, with signatures at a fifth.
So the tail is the slowest node, and each till had 400 to 750 ms to wait before it turned to its other one.

## Options

| Option | Verdict |
|---|---|
| Proofs from both nodes | Not built. It doubles the tills' 1 GB/s. |
| Prompt ids, and a fetch after 30 ms | Not built. Fetches after 200 ms had already [collapsed](delivery.md#lateness-that-made-more-work), at three connections each. |
| A node passes a parcel on before it has checked it | Not built. It saves 1 to 3 ms, and lets one gateway turn tills from every node. |
| Nodes report their parcels to each other, and a till's second node sends what its first is late with | Chosen. It needs no request, and costs bytes only when a node is late. |

## What each change gained

`cargo bench --bench delivery -- --seconds 6 --nodes 3`, in turn on 32 quiet cores without IFMA. "After" has the first hedging, checks on the threads that read, and reconnections spread over 3 s.

| Tills' p99 in ms | Before | After |
|---|---|---|
| 60,000 a second, 15,000 tills, a node stutters | 236, 182, 170 | 29, 29, 29 |
| A node is killed | 636, 495, 389 | 29, 28, 28 |
| The same with TLS | 4,057, 4,044, 3,579 | 36, 31, 32 |
| The median in the first two rows; a healthy node's cores in the first | 14 to 15; 2.6 to 2.9 | 7; 3.3 to 3.6 |
| 120,000 a second, 18,000 tills, which fills the machine | 6,537, 68, 64 | **5,810, 1,561, 129** |

- Checking on the reading thread took a parcel's check from 3.0 ms to 2.1, in one run each with IFMA. Its batches are smaller, which most likely is the extra CPU.
- The last row got worse. Nodes there share cores, so that CPU and every hedge come out of the others' time. A node's patience now grows with its own delay.
- Most of a killed node's former 1.5 to 3 s was the benchmark's. Past 14,000 connections between two addresses, half of the tills' CPU was the kernel's search for a port. Each process now has its own address, in both columns.
- With reconnections spread over only 600 ms, TLS handshakes overloaded 16 cores, and p99 was 4.4 to 8.9 s.
- A bank waited for one page of ids before it asked for the next, so with both nodes paused credits took up to 2.1 s. With the ids read ahead, all twelve of the test's took under a second.

## At full size

In one run with those changes, tills of six nodes were 49 to 78 ms behind their payers at p99. The other two made it 326 in all, and credits took 2.2 s. A node's check took 3 to 7 ms, a page 3, and the rest 8 to 16. Hedges added 23%.

| Seen | Likely cause, by reading | Change |
|---|---|---|
| One node's tunnel was full, and it heard up to 2 s late. Its tills' p99 was 565. | A parcel is hedged for a third of the nodes at most, and they were chosen by silence. This one never fell silent. | The most often late come first. |
| One shard's p99 was 890, from the first three seconds. Its machine lost 32% of its time. | It had the second busiest shop, whose pages of 10 ms were checked one after another. | A stream is read during a check, and what came is checked together. |
| The largest banks took 280,000 proofs from archives. | A bank's clock stood still while it checked, which a large one always does, so it kept a late node. | It judges by what has arrived, and fetches in four parts at once. |
| Eleven banks on a machine that lost 31% were 1 to 1.6 s late on average. | Each needs 0.35 cores for votes. | None. [Checking only the newest seals](../banks/following-at-the-peak.md#not-built) would cut that, and half of the nodes' bytes. |

These three changes and the growing patience were timed only together, on overloaded cores, where a stuttering node gave 212 and 285. The patience may be to blame, or the machine.

## All of it, on quiet cores

`a6ac7ed7`, which has no hedging, and `aede21f9` ran in turn on 32 quiet cores without IFMA. Each had its own benchmark, and the older one has neither fault, and one address for all tills. Every payment came exactly once.

| Tills' p99 in ms | `a6ac7ed7` | `aede21f9` | On 16 overloaded cores, earlier |
|---|---|---|---|
| 60,000 a second, no fault | 25, 25, 25 | 17, 17, 17 | **46, 144** |
| The median, and a node's cores, in those runs | 14; 2.7 to 2.8 | 7; 3.2 to 3.3 | |
| A node stutters | | **37, 45, 51** | **212, 285** |
| A node hides everything | | 583, 638, 569 | **3,182, 4,053** |
| 120,000 a second, four nodes, 30,000 tills | **1,013, 7,235, 4,294** | **5,087, 7,415, 5,638** | |
| Seconds until tills had all of those 6 s | 7.2, 10.9, 9.8 | 11.6, 13.6, 11.7 | |

So the machine was most of it, but not all. A stuttering node cost 29 ms with the first hedging, and now misses the aim of 30. Those two builds did not run in turn, and the host withheld more time in the rounds that gave 45 and 51.
The growing patience is still the suspect, and was not timed alone. On a full machine the new build was slower in each pair, which fits a node that takes a fifth more CPU.
