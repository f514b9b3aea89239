# Late archives, and the delivery nodes that wait for them

**Problem.** [At full size](../measurements/real-clients-on-many-machines.md#the-answer-no-and-real-clients-never-reached-the-peak), archives that were late for a moment stayed overloaded for good. This entry is the servers' half of the cure.

## What made the archives late

We have one report with counters, that of 40,000 payments a second and 6,000 tills. It has no figures by the second for the archives, so the order of these causes is inferred from it and from the code.

1. **An archive waited half a second for its logs, and they often need more.** It signs an expiry once a quorum of the logs have passed that time. A reader with a machine to itself was 268 ms behind at the median and 643 ms at p99, and 1,016 ms at p99 under 120,000 a second.
   An archive that was later than 500 ms gave nothing for a whole batch, and each of those tills then opened a connection to every archive. So this began with no overload at all.
2. **A node gave up after a second, and that closed its connection.** It still sent 50 batches a second on each of two topics, so late archives got up to 100 handshakes a second from each node. A handshake takes two more round trips, which came out of the same second.
   The nodes were asked for some 55,000 streams and opened 40.
3. **The nodes' expiries stood in the tills' queue.** Both used the pool for proofs, which has two threads on eight cores. At 475 µs for a till's question those serve 4,200 a second, and the run's mean wait for a query was 423 ms.

## What an archive is asked at the peak

This is arithmetic, for 60,000 tills, 6,000 expiries a second, 150 banks, 150 validators and ten nodes at a round trip of 50 ms. It takes a TLS connection as 20 packets and 8 kB, and a request on an open one as four packets. The CPU is from [the archive's benchmark](who-asks-an-archive.md). One new run of that, with a small index, gave 38 µs for an expiry in a batch of 40.

| Each second, at one archive | New connections | Requests | Packets | MB | Cores |
|---|---|---|---|---|---|
| 1,000 tills that open, each with a visit | 1,000 | 1,000 | 20,000 | 8 | 0.9 |
| The same tills' question about amendments, on a connection of its own | 1,000 | 1,000 | 20,000 | 8 | about as much |
| The nodes' passes: 120,000 streams every 18 s, and one for each expiry | 0 | 300 | 1,200 and their bodies | 2.5 | 0.4 |
| The nodes' expiries | 0 | 150 | 600 and their bodies | 3 | 0.2 |
| The nodes' lists of ids | 0 | 110 | 450 and their bodies | 38 | 0.2 |
| Banks' feeds, polls and surveys | 0 | 1,400 | 5,600 and their bodies | 16 | 1.6, with the next row |
| The roll call of the validators, which banks' polls keep going | 350, outgoing | | 7,000 | 3 | |
| **Before, once the archives were a second late:** the nodes' handshakes | 1,000 | | 20,000 | 8 | |
| **And** the tills that they had turned away, for expiries alone | 6,000 | 6,000 | 120,000 | 48 | 8 |

Those machines passed about 50,000 packets a second. So tills that open within a minute nearly filled one by themselves, those that opened within 20 s had no chance, and the last row is over twice the machine. What the nodes need for all their tills is under a tenth of it.

## The choice

- **A node waits 10 s,** also for a handshake, so a late answer is used and its connection is kept.
- **It pauses 20 ms for each batch that is undecided.** With archives that take L, it then has about √(L / 20 ms) batches open, so later archives get fewer requests. One archive has at most 32 on a topic, and one that has no room is left out of a batch that the others decide.
- **All who show one pass before a batch leaves share one question,** and a question whose askers have all left is not sent.
- **A stream whose pass takes over a second opens with the status 202 and an empty page.** Its place in the node's list is taken at once, so that the wait leaves no hole. Nothing more is read from it until the pass holds.
- **Refusals are kept, and statements that nobody was left to take.** A till whose stream has ended must be told why the next time, or it would never fetch a new pass.
- **An archive waits 5 s for its logs,** and signs nodes' batches in a pool of their own.
- **An address that has shown a member's pass has connections of its own** at every server. A full server takes slots from the address that has the most, and among tills with one each, that was the node.

## On one machine

`REAL_RATE=200 TILLS=1000 bench/one-machine.sh real-late-archives` freezes all three archives for 1.5 s of every 2, for 32 s, and then leaves 10 s of calm. The first two columns have two runs each, and the last has one. They ran on four cores of a machine that others kept far overloaded, so only the counts mean anything.

| | `df7e9d70` | The node's change alone, with the old tills | With the tills' change too |
|---|---|---|---|
| An archive's new connections | 36,818; 33,221 | 1,098; 1,281 | 362 |
| Its requests | 19,825; 20,131 | 4,886; 4,925 | 4,693 |
| Its CPU seconds | 16.9; 17.0 | 5.2; 5.6 | 5.5 |
| Streams asked of a node after the start | 3,413; 4,220 | 0; 0 | 0 |
| Expiries delivered, of 413 | 165; 323 | 413; 413 | 413 |
| The tills had every payment at the end | No; no | Yes; yes | Yes |

The parts of the node's change were not measured apart. The members' connections play no part here, since no archive was full.

On a devnet, two archives of three were paused for 7.6 s, and a shop was paid meanwhile. Its voided pass got the empty page and nothing more, and its good one got that payment as soon as the archives went on.

## Options that lost

| Option | Why not |
|---|---|
| Keep the verdict that a pass holds, for as long as a stream may rely on it | It would spare a question for each expiry. But a pass that has just been voided would then open something, and the promise is that it does not. A pass in a batch costs an archive little, and the requests are bounded either way. |
| A newcomer joins the question that is under way | The same, for up to 10 s. |
| Hold a stream's request with no answer at all | A till could not tell that from a node that hangs, and earlier tills leave after 3 s. |
| Open the waiting stream with the status 200 | That was built first. The black box rightly takes a 200 for a voided pass as a breach, and so might a user's program. |
| One request at a time to each archive | An expiry would wait for the last batch's logs as well as its own, which doubles its time. |
| Keep the roll call's links open | It would save about 5,000 packets a second. A validator hangs up on a second greeting, so it needs a change of the protocol. It is the next thing to do here. |
| An archive's stand-by relay links to validators with the archive's key | It would keep its slots. But a validator would then take any stranger's payments for the archive's own, ahead of others and out of the share that its proposals need. That needs a third kind of sender. |

## What is left

- Archives that are over 10 s late still end every stream, since a stream may rest on no answer that is over 28 s old.
  One run with both changes paused all archives for 35 s, with 1,000 tills at 150 payments a second, and it **failed**: 2 of 448 expiries had not come at its end. No answer was wrong, and the tills had every payment.
  But the slowest had caught up only some 55 s after the archives were back, and each archive got 8,041 connections and 9,616 searches. We did not find which of the tills' rules causes that.
- After a cut that loses packets, a node's questions wait for TCP to send again, which can take some seconds longer than a new connection would.
- On an open network, and behind a proxy, a node has no connections of its own. Nor has it any before its first request after the archive's start. The kernel's queue of handshakes is shared by all.
