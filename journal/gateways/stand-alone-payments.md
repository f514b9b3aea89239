# What a wallet on its own costs a gateway

**The problem.** Real wallets do not keep a link open. Each posts one payment over HTTP and gets a whole receipt. That cost a
gateway 150 µs more than a payment on a link, and the receipt was 10 to 18 kB of base64, which is 2 GB a second at the peak.
The goals were 60 µs more, and 16 kB.

## What changed

- **No JSON.** A payment and its receipt may travel as bare bytes. JSON stays for whoever prefers it.
- **A bundle's votes are chosen and encoded once.** Every request is a session of the relay, and each session used to get its
  own copy of 120 votes, which was copied again into a receipt and then encoded. Now the sessions share one list and one
  encoding, and a receipt is the payment and its path in front of those bytes. After a hedge the votes are on several bundles,
  and the receipt is put together as before.
- **The limits on requests are plain functions.** They were four of axum's layers, which are cloned and boxed for each request.
- **An archive packs a receipt wherever that is smaller**, so that one which a gateway passes on is small too.

The four were measured only together.

## Figures

One gateway on an idle 32-core EPYC without IFMA, for 5 s, with no TLS. Each cell is the gateway's CPU time in µs a payment with
`--standalone-percent 100`, less the same with `0`, in three alternated runs. "Before" is `42ed1f2`.

| | On a link | More, before | More, now |
|---|---|---|---|
| 11 validators, 7,500 a second | 78 to 86 | 82, 72, 79 | **56, 48, 56** |
| 150 validators, 3,000 a second | 207 to 227 | 115, 109, 104 | **52, 49, 73** |

The medians meet the goal, with little room, and one run of six does not. The extra cost no longer grows with the committee.
The wallets kept their connections open. One that makes a new TLS connection for each payment costs a handshake more, which was not measured.

With 150 validators the largest receipt of a run was 9.7 to 13.6 kB. With four gateways and 80% of the payments hedged or
resent it was 14.0 kB, which base64 would have made 18.6. That is a measurement and no bound: each further bundle that holds a payment
adds a Merkle path, and a liar may answer with a longer vote. An archive's receipt is [15 to 18 kB](../archives/packed-receipts.md).

## The lab's own wallets

They share one machine's sockets, which real wallets do not, and they used to wait for one in a single queue. After an outage new
payments stood behind the whole backlog, so the lab measured its own queue. Now payments in their first second have sockets
of their own, a wallet has at most one copy waiting for a socket, and a request that is no longer needed runs to its end, so that
its connection can be used again.

With 11 validators, four gateways and 7,500 stand-alone payments a second, six validators were down from second 2 to 12, and the load
then rebounded by half for 3 s. One run each:

| | Slowest of the payments due in seconds 13 to 19, ms | Most receipts in a second |
|---|---|---|
| One queue | 7,284, 6,833, 5,624, 4,831, 3,831, 2,795, 1,853 | 24,126 |
| **Two** | 618, 605, 657, 489, 1,144, 382, 51 | 32,427 |

The fleet takes 120 µs a payment with 11 validators and 250 with 150, signing and checking included. Over that outage it took 450.

## A stall that was nobody's code

In the runs with 11 validators p99 was 25 ms on links, and 110 to 180 ms over HTTP, with the same median. The delay came early in each
run, while connections were being opened. Linux doubles a process's table of descriptors as it fills, and in a process with threads each
doubling waits for a grace period of the kernel's. With the table grown beforehand, by an inherited high descriptor, the worst second's p99
fell from 195 and 297 ms to 52 and 28, alternately on a busy machine. Every program now grows its table before it starts a thread.

## At full size, before these changes

With 150 validators and 120,000 stand-alone payments a second, each shard on its gateway's six-core machine, twelve of 16 shards had a p99 of
166 to 451 ms, and four had 6.6 to 9.6 s. The machines were 64 to 90% busy. The slow ones fell behind in the first second and stayed
behind. The likely cause is the stall above, followed by hedges that each closed a connection, but that was not shown there.

## Not built

HTTP/2 would save system calls only where many wallets share a connection, and real ones do not.
