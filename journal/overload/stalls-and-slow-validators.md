# Stalls and slow validators

**Problem.** [One design for overload](overload.md) used one congestion window for the quorum and the same for each validator. It missed limits that the design before it had met,
and three tests of slow validators passed at a threshold of 200 ms and at no other. Figures are simulated, from one seed, unless they say otherwise.

## The window reads a stall as a loss of capacity

The window took its size from the last late bundle: its load over its delay. That is a lower bound on the path's rate, and a poor one when little was offered or the bundle met a stall.
So every stall was read as a loss of capacity. With liars who withheld for 300 ms in each second, gateways shed a quarter of the load while validators were 40% busy.

| The quorum's window, 20 validators | Confirmed at twice capacity | |
|---|---|---|
| As it was | 229,000 | |
| A moving average of the delivered rate | 245,000 | It grows back too slowly on a slow path, unless it overshoots. |
| The best rate of each half second, as in BBR | 246,000, and then 175,000 | Every bundle stays late, so after 11 s a real queue passed for a slow path. |
| The same, counting cuts in a row that gain nothing | 219,000 to 248,000 | Each setting either did that too, or never learned of a slow path. |
| The best rate ever, cut only by a late bundle that left after the first one returned (`59fefa4`) | 248,000 | It won here, and lost on real machines. |

That one also took its idea of late from its first bundle, which cured a distant network. It ran with 150 validators and 4 gateways, on machines that lost 15 to 20% of their time, once against the old build:

| Real machines | `d279367` | `59fefa4` |
|---|---|---|
| 1.5 times capacity: p99 and slowest of what was admitted, ms | 655, 925 | 1,581, 2,389 |
| Hedges then | 43,000 | 217,000 |
| No fault: validators spared for each bundle, and the median once warm, ms | 0.7, 126 | 20, 147 |
| 29 frozen: p99, ms | 375 | 330 |

That build had other changes too. But where machines stutter the best rate is too high, and one gateway's answers averaged 533 ms, so it had probably taken a queue for its path. **So the old window is back, with one
rule added: the bundles that a silence of over 525 ms has held are not timed.** That takes a pause of 2 s from 5.5 s to 3.7. The threshold has little margin. At 350 ms the window's test of a slow path fails, and at 700 the
simulator's test of a stall on a slow path does, which passes with its backlog gone only a second before the end. The window still grows back slowly where a round trip takes nearly 350 ms.

## A forecast for each validator

A validator needs no window, only an answer to "how long would one more bundle take?". That is its path, or its queue at the pace it has lately kept, plus its present silence.

| Tried | Result |
|---|---|
| Behind if no answer has been prompt for 200 ms, as in CoDel | Slow validators fill and drain together, and the quorum gets them at their fullest. Hundreds were shed. |
| Rank by the age of the oldest bundle, or by average delay over average load | 337 to 416 ms with forty slow validators, against 297. |
| All who have room, and then the least behind up to a quorum | A silent or lying validator with room is counted on, and the bundle waits 350 ms for the rest. |
| **The quorum with the best forecasts, and all others who have room** | The bundle is overdue 50 ms after its own forecast. |
| Catching up may use all of a validator's room | A slow one is then always three bundles behind, and skips every new one: 365 ms. With half the room, 214. |
| Probe a silent validator after 1 s | Liars who withheld now and then were never tried while they answered: 8.2 s. |
| Probe after 350 ms, with a duplicate | Under a quota the duplicates used it up, and 189 payments were never confirmed. So the early probe is a new bundle. |

At first one answer that was 100 ms late had a validator spared, and on real machines that was a seventh of them. A validator that stutters is about to answer, and sparing it costs a round trip. With 60 simulated
validators that lose 15 to 35% of their time:

| Spared after | Spared for each bundle | p99, ms | |
|---|---|---|---|
| The old window, or one late answer | 11 | 331 to 335 | |
| No prompt answer for 200 to 300 ms | 5 to 6 | 281 to 297 | The tests of slow validators pass. |
| **For 350 ms** | 2.7 | 254 | They pass. |
| For 500 ms | 1.6 | 249 | Three fail. |
| Never | 0 | 241 | |

The 5 s retransmission timeout is gone: a bundle is lost when a much later one has been answered.

## Asking again made the queue

After an outage with a rebound, the network fell to a third of its capacity for 2 s with every processor idle. The first guess, that all gateways fetched earlier bundles from the same few validators,
was wrong: spreading the requests changed nothing. The gateways' own inbound links were full of those bundles, and each fetch that took 120 ms asked four times as many validators. Now nobody else
is asked while older requests are still being served. With 75 validators and the window that later lost, the two worst seconds confirmed 95,000 and 122,000 before any of this, 116,000 and 64,000 with that window alone, and 161,000 and 222,000 with both.
A smaller network exaggerates this, since its gateways' links are scaled down. With 150 the old code had no such dip, and the gain is only in the first second: 169,000 against 127,000. **New payments
still take over a second during the rebound itself,** when they and their copies exceed capacity.

## Before and after

| | Limit | Before | After |
|---|---|---|---|
| The quorum comes to need slow validators | 300 ms | 601 | 215 |
| Four with 20% to spare stutter, p99 | 300 ms | 340 | 233 |
| Bundles dropped on a live link | 1.3 s | 5.1 | Met |
| A frozen validator wakes | 2,600 payments | 3,700 | Met |
| 150 validators, fickle liars and weak ones | 1 s | 9.6 | 1.17, with p99 0.62: still missed |

Those liars could still stay silent for good. The weak validators are then needed, and cannot carry the load.

**One test was wrong.** Validators that stall at random took 287 ms against a limit of 235 even when all were sent everything. In moving to this simulator, its stalls had come to prolong one another for
a bundle that was already waiting. With the original's stalls it takes 215 ms.

**On real processes** there was one run, on a busy machine, with 11 validators and 15,000 a second, and with the window that later lost. Six were killed for 8 s. Every payment was confirmed, the slowest in 10.4 s.

## Not built

Holding payments through a stall, where now they are shed, might bring a pause of 2 s down from 3.7 s to 2.3. But it needs a fourth queue, delays every payment of a gateway that alone is cut off, and would
still miss those tests, which allow copies of only 2% of payments. A wallet that distrusts its gateway must send a copy within its second. Telling a cut gateway from a stalled network within 300 ms
took the courier's scouts, which a wallet with one payment cannot have.
