# A payment's path, at full size

**Problem.** At `53a01c0`, p99 was 1.9 times the floor's with no fault, and 2.7 to 3.6 times with 29 validators frozen. The aims were 1.5 and 1.75, and
300 ms at 240,000 a second. [Slimming the witness](../validators/slim-witness.md) was the largest step. This entry has the rest, and the four sets of runs.

| Set | Code | Floor's p99, and with 29 out | A validator's µs a payment | Reports |
|---|---|---|---|---|
| First | `470a862` (full witness), and the slim witness as it first landed | 94, 139 | 12.8 | [first-visit](../measurements/runs/first-visit) |
| Second | `b7a5afc`, with three constants read from the environment | 88, 145 | 9.9 | [second-visit](../measurements/runs/second-visit) |
| Third | `d279367`, against `53a01c0` and the baseline `71f8de6` (whose load came from `53a01c0`'s lab) | 89 to 96, 137 | 13.3 | [third-visit](../measurements/runs/third-visit) |
| Fourth | `3e542cb`, against the same two. Its first eight runs were of `5ab1f15`, which has the same payment path. | 92 to 93, 139 | 13.1 | [format-1](../measurements/runs/format-1) |

Each set had other machines, and **the machines differ by more than the versions do**. The FastPay comparison in the documents is of `53a01c0` and FastPay's `db39bb0`.

## Every millisecond

Means with no fault, at 120,000 a second, in the first set (slim witness) and in the third. The floor's median was 87 and 88.

| Stage | First | Third | |
|---|---|---|---|
| The oldest payment waits for its bundle | 8.6 | 8.2 | The average payment waits half of that. Fewer, fuller bundles are what keeps packets down. |
| The gateway checks and packs | 2.4 | 3.2 | One forgery would spoil the bundle, so this cannot overlap the sending. |
| The round trip to the 120th validator, as the floor has it | 87 | 88 | 80 of distance, and the rest tunnels and one fsync. |
| The validator checks signatures | 4.7 | 8.2 | |
| Its witness writes, beside its own disk | 6.5 | 12.3 | Its own disk took 1.5 and 3.5. |
| What is left of the wait for a quorum | 6 | 10 | By subtraction: waiting for a batch, and the answer's way back through two processes. |
| The gateway checks 120 votes | 2.4 | 3.7 | |
| **Median at the payer** | **116** | **134** | With one gateway at 7,500 a second it was 98. |

A profile of a gateway is flat: about half is the kernel, and the largest single part is the signature library. On these machines **packets are dearer than bytes**, since each
passes through a tunnel process. A reader used 1.35 cores and its machine 3.3. So validators now write to a reader once for two seals.

## Options that were run

| Option | Result | Kept |
|---|---|---|
| A seal every 10 ms, not 5 | p99 133 against 155 with no fault, 285 against 367 frozen, 287 against 243 at 240,000 a second. One run each. | No: it loses where there is least room. |
| The relay on one thread (`d279367`), against four shared ones (`7e08e9a`) | A first trial gave 127 against 155. Run alternately, it gave 155, 161, 158 against 156, 153, 153, for 7% less CPU. | Yes, for the CPU, and so that wallets' requests cannot crowd out validators' answers. **The gain in latency was noise.** |
| A validator counts as behind after 140 ms, not 200 | Frozen for 17 s of 25: 213 and 217, against 367. | No. Three simulated fault tests then fail. |
| 1,250 or 1,000 small bundles a second in all, not 2,000 | 150 gateways: 383 and 399, against 561 with the same threads. | No. A small gateway's payments then wait up to 120 ms, and three tests of that fail. |

The third row showed something else. Three such tests fail at each of 175, 190 and 220 ms as well, and of the values tried all pass only at 200. So they pass with no margin, and sharing
the spare votes among many slow validators is less steady than they suggest.

## What is missed, and why

- **1.5 times the floor with no fault.** Two minutes gave 215 ms, which is 2.2 times. The median gateway's p99 was 147, and two had over 260: their hosts took their time. The floor's own worst
  senders had 160 to 240, but its figure is a median.
- **240,000 a second** gave 243 ms in the second set, and 465 and 528 in the third, where a validator needed 10.6 µs and its machine was up to 90% busy.
- **A payee, while 29 liars hide their votes,** needs 120 of the other 121, and then has seconds of their logs to read when they return: 545 ms in the second set, and 1,548 in the third.
- **A paused reader** was level in 14 s in the second set, and 20 s in the third.

## The fourth set

It followed [self-clocked bundles](self-clocking.md), [the mended collapse of stand-alone wallets](../overload/stand-alone-collapse.md), [forecasts of validators](../overload/stalls-and-slow-validators.md)
and [a reader whose lesser work gives way](../readers/work-that-can-wait.md). Its hosts were the noisiest yet.

| | Third | Fourth | Aim |
|---|---|---|---|
| Two minutes with no fault: p99 over the floor's | 2.2 | 2.1 | 1.5 |
| 25 s: p99, ms, against `53a01c0` | 205, 181, 222 against 186, 204, 181 | 305, 285, 201 against 226, 233, 246 | No slower |
| Worst of three frozen runs, over the floor | 1.6 | 2.0 | 1.75 |
| 150 uneven gateways: p99, ms | 9,503 | 680, 426 | 300 |
| Stand-alone wallets: p99, ms | 1,835 | 297, 299 | 300 |
| Those, after an outage and rebound: without a receipt | 1,045,623 | 0, with a lighter load | 0, and level in 5 s |
| Rebound: new payments under 1 s after | 10 s | 7 s, 5 s | 5 s |
| Twice capacity: the slowest that was admitted, ms | 1,034 | 816 | 1,000 |
| Hiding liars: payee's p99 less the payer's, ms | 1,265 | 245, 97 | 50 |
| A paused reader is level after | 20 s | 14 s | 15 s |
| Bytes for a payment, over 25 s | 351 | 377, since witnesses take turns with bodies | 357 |

**The previous version's tail is better when a gateway's host is starved.** In the two worst pairs its slowest shard had a p99 of 311 and 319, against 450 and 372, while the median shards were alike. The likely reason is that its courier
moved payments off a gateway that was slower than the others. That rule was deleted on purpose, since only a sender of thousands of payments can apply it. [A smaller one](../overload/crowded-gateway.md#a-window-for-each-route) exists in
`4929730`, and has not been run at full size. It is the first thing to try if the lab's p99 is what matters.
