# Leaving a node that hides, and what fills one machine

**The problems.** A hiding node cost its slowest till 1.1 s. A stuttering one cost 37 to 51 ms at p99. And four nodes at 120,000 a second were 5 to 7 s late, on only three cores each.

## A node that hides

An id came 200 to 550 ms after its payment, and a till waited 200 more. That left 250 ms for 5,000 tills to open three connections each.

| Option | Verdict |
|---|---|
| Send ids once the oldest is 400 ms old | Built. By arithmetic it saves 150 ms at worst, for 8% more pages of ids. |
| A till opens a stream of proofs in place of its fetch | Not built. It is one connection for three, but still all at once, and both clients would change. |
| Nodes test each other with secret tills | Not built. A liar can tell who asks. |
| After 64 fetches in 250 ms by one lead's tills, hedge for all of them for a fixed time | Not built. No till would move, so the crowd would come back each time. |
| The same, but for a share that falls to nothing in 10 s: an *exodus* | Chosen. Only the node changes. |

Slow tills or strangers can begin a false exodus. It doubles the receipts of one lead's tills at that node, fading over 11 s, and a node has one at a time. Every overloaded run below had one.

## A node that stutters

Each parcel waited out the whole patience, even when the node had been silent for 100 ms. Now only the first does. The patience is 12 ms or four times the node's own delay, where it was 8 ms and three times.
A busy till's pages are 5 ms apart, and not 10.

## What gave out at the peak

The first guess was the kernel or the clients' parsing. Profiles were flat, and no function had over 15%. The cause is the sum: 90,000 a second takes 28 of 32 cores, so the peak needs about 37.
The nodes showed three cores each because that was their share. Three things made an overload worse, and were changed:

1. **The benchmark's 16 gateways shared four threads with its 150 validators.** With two nodes at 60,000 a second on 16 contended cores, a node heard 1.9 s late and took 22,000 payments from the archive.
   With a thread for each gateway it was 0.12 s and none, in one run each. The second run also got more of the cores.
2. **A chunked stream gives a client one page for each turn of its runtime.** In that second run the tills' median was 117 ms and p99 3 s, which fits busy shops falling behind. Streams are now HTTP/1.0, so one read takes all that has come.
3. **Tills of one process that drifted 0.4 s apart each hashed and decoded the same votes.** A process now keeps up to 3 s of them, and a lone till or bank almost none.

## Numbers

`cargo bench --bench delivery -- --seconds 6`, in turn on 32 quiet cores without IFMA. Both builds had the benchmark's new threads. **The changes were timed only together.** The host withheld much time in the first run of "Before".

| | Before | After |
|---|---|---|
| A node hides: the slowest till, in ms | 8,372, 848, 857 | 883, 857, 844 |
| Fetches at one other node in those 6 s | 3,717, 2,569, 2,566 | 1,255, 1,246, 1,251 |
| A node stutters: p99 | 38, 38, 39 | 33, 33, 33 |
| The peak: p99 | 10,243, 6,375, 6,323 | 8,596, 5,357, 5,879 |

On 16 cores with IFMA, shared with other work, one run each had the new clients with old and then new nodes:

| | Old nodes | New nodes |
|---|---|---|
| 30,000 a second, a node stutters: p99 | 28 | 19 |
| 30,000 a second, a node hides: the slowest | 641 | 794 |
| 45,000 a second and 15,000 tills, on about 9.5 cores: p99; the slowest | 12,736; 14,327 | 1,090; 2,029 |

So the exodus gains nothing where there are cores to spare. Where they are short, it seems to keep the move from becoming a collapse.

## With validators paused

By reading, nothing on the payee's side waits for a silent validator. Nodes get the payer's own votes, and archives name a payment once a quorum of logs has it.
At full size with 29 paused, no node or bank took a proof from an archive, and the median credit came 106 ms after the till's receipt, against 97 with none paused.
With 5 of 31 paused at 2,000 a second, a till's median was 1.4 to 3.1 ms after its payer's in each second, against 1.8 to 3.0 before the pause, with no hedge or fetch.

## Still open

- The slowest till of a hiding node takes 200 to 280 ms more than the 600 that its timers explain. The cause was not found.
- On starved cores it takes over a second. A node that is short of time holds its ids back for up to 4 s, on purpose.
- A stuttering node still misses 30 ms without IFMA.
- `--tls` made wrong URLs until after these runs. Only a killed node was [timed with it](../../docs/performance.md#delivery), later and on another machine.
