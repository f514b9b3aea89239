# A till whose two delivery nodes are both slow

**The problem.** [At full size](../measurements/where-the-time-goes.md) three of twelve nodes were short of CPU, and the tills' p99 was seconds behind the payers'. A till's second node [hedges](hedging.md) for a slow lead,
so one slow node costs its tills little. But with three slow nodes, one till in 22 has two of them, which is enough to set a p99. Nothing made such a till move, since each of its nodes named payments as late as the other proved them.

`cargo bench --bench delivery -- --nodes 4 --fault starve --slow-nodes 2` shows it: two nodes run for 5 ms in each 50.

## Options

| Option | Verdict |
|---|---|
| A late node ends all its streams | Not built. That is 10,000 handshakes for tills of which most are served well by their other node, and nodes that stall in turn would pass the whole crowd round. |
| A till judges lateness by receipts' timestamps | Not built. It compares clocks, and cannot tell a slow node from a slow network or a gateway that holds bundles back. |
| A late node ends only the streams of ids whose lead is late too | Chosen. The nodes' reports to each other already say who had each parcel first, so it needs no new message, clock or constant. |

A node keeps, for each other node, a mean of how much earlier that one reported each parcel. If half of the others are over 200 ms ahead of both itself and a till's lead, it ends that till's stream and refuses a new one.
When all nodes are slow, none is ahead, and nobody moves. Only parcels that the node has verified itself count, so a liar cannot seem early by inventing reports.

## Figures

| Tills' p99; the slowest, in ms | Before | Nodes send tills on |
|---|---|---|
| 32 cores of an EPYC with no IFMA, in turn: `--rate 20000 --bundles 600 --tills 1000 --seconds 12` | 4,716; 5,704 | 886; 2,583 |
| The same, while the host withheld much time | 5,818; 6,839 | 1,332; 4,502 |
| The same again, with less withheld | 5,114; 6,440 | 1,033; 2,851 |
| An overloaded Xeon: `--rate 12000 --bundles 400 --tills 1000 --seconds 15` | 3,130; 4,632 | 744; 2,298 |

The EPYC's second column also has the two changes to hearing that are described below. What was left was the till's own pause of up to 3 s before it reconnects, which spares the survivors when a node dies.
The node's last page now says `more`, and a till does not pause after such a page. With that, two runs of the Xeon's case gave 611; 1,504 and 552; 1,470.
**So the p99 is under a second, and the slowest payment is not.** The rest is probably the 200 ms by which a node must be behind, and the till's pauses after its two failed connections.

With one starved node of four, three runs on the Xeon gave 1,561; 2,223, then 36; 228, and 198; 656. In the first even the median was four times the others', at a load of 110 on 32 cores, but we did not find its cause.

## What a node's CPU goes to

With IFMA, 150 validators and 120 payments to a bundle, a node took 1.6 cores at 40,000 a second. Hearing was half of that, or 21 µs a payment: 10 for signatures, 2.4 for hashes, 2 for the shelf, and the rest for copying, decoding and the links.
Half of the serving was the kernel's. So signatures, hashes and the kernel are three fifths of a node, and nothing else was over 5%. We made no change for CPU or bytes.

Two changes shorten the wait for the check. A node has up to eight hearing threads, where it had four. And old receipts leave the tables after the streams have been woken, and no longer under the lock that all those threads share.
They were timed only together, with two nodes that each heard 120,000 a second on the EPYC. A parcel's mean check took 16.4 and 22.1 ms before, and 4.7 and 7.2 after. In a third pair the host starved both, and it took 64 and 90.
**The tills were seconds behind in all six of those runs,** probably because one process of four threads played them all, so the runs say nothing about tills.

| Considered | Why not |
|---|---|
| A node passes parcels on unchecked, or checks a sample | One false parcel from a gateway would turn tills from every node at once. |
| A node that is behind stops fetching from the archives | A starved node fetched a tenth of its payments there. But fetching is also what rescues a node when a lying gateway keeps a hearing thread busy, and the two look alike. |

## Still open

Banks get 10 kB of votes for each bundle that concerns them, which is over half of the nodes' bytes. Only [checking the newest seals alone](../banks/following-at-the-peak.md#not-built) would cut that.
