# Parking before refusing

*For single payments, [holding](holding.md) replaces the refusals and the gateway's two windows.*

**Problem.** A gateway refused a payment after 125 to 325 ms, and each refusal came back as more requests. Nine simulated tests and three scripts missed their limits
([Z2](../bugs/Z2-new-payments-after-an-outage.md), [Z5](../bugs/Z5-hung-gateways.md), [Z6](../bugs/Z6-stand-alone-rebound.md), [Z7](../bugs/Z7-courier-backlog.md),
[Z9](../bugs/Z9-simulated-misses.md)), and every fix had added a timer.

[The architecture](../../docs/architecture.md#overload) has the rules. It took two attempts. The first passed the nine, and failed three tests that the product passed.

## The first attempt

The first draft parked, had one window formula, and let wallets send copies at 500, 600 and 700 ms. It failed 18 of 49 load tests. Each row below is one simulated seed.
Rows that name several changes were not run apart.

| What went wrong | Change | Before | After |
|---|---|---|---|
| Once a queue passed 500 ms, every payment had three more copies, and those that were served kept it there | A gateway refuses retries while its own new payments take over 450 ms. A hedge's refusal changes nothing at the wallet. | Lone wallets at 80% of capacity: 27,000 to 87,000 duplicates a second, and new payments took up to 10.6 s | Under 3,000, and 546 ms |
| Retries had no limit until a bundle was late, and the rate for new payments followed the last sample down | Retries are limited as soon as there is any queue; each kind keeps its own rate | Frozen validators wake: 3,951 ms | 722 ms |
| The first gateway to be back won the [race](../gateways/edges-and-bundlers.md#the-race), and got twice its share | A way that was itself late excuses the others; new payments have no limit until a bundle is timed after a stall | Far validators at 90%: 4,735 ms | 857 ms |
| A waiting backlog made a bundle due at once, but only new payments had room. So bundles of 16 used up the window. | Each kind is due by itself. With it, spared validators are called on after 600 ms at most and not 300, and a slower path is believed after 5 s and not 2.2. | Z2's test: 1,100 ms | 899 ms |
| Sixteen gateways under a quota leave gaps of 320 ms between answers. Each passed for a stall, and opened the window. | Only a path that was well can stall that briefly | 450 duplicates a second of 800 at the end | None |
| A crowd's copies were hashed on the relay's thread, and shared a queue with a courier | Sessions hash their own payments, and those that only echo others queue apart | Up to 8.6 s, on real processes | 760 ms |

**Wrong guesses.** That newest-first should hold always: after a stall it would bury the payments that came first, so it holds only in an overload. That a courier could tell a liar from a stall by
silence alone: it also has to remember that a stall has just ended, or it hedges what the stall delayed. That held bundles should go to restarted validators strictly two at a time: that was best for
new payments (608 against 763 ms in the second after the return), but it would leave a quiet network waiting for seconds, so a quick link takes more.

## The second attempt

It kept the first one's door, and has a new window, a new retry rule and [a new race](../gateways/edges-and-bundlers.md#the-race).

The first window aimed at one delay, and believed in a slower path only while every bundle missed that aim. A path that took just about the aim was neither used nor learnt.
Now a late bundle cuts the window to 80% of the path, and only a prompt one widens it. The queue therefore keeps emptying, and the quickest bundle of the last few seconds is the path.

| What went wrong | Change | Before | After |
|---|---|---|---|
| Any bundle that was not late widened the window, so with new payments at 80% of capacity the queue never emptied, and passed for the path | Only a bundle within 110% of the path widens it | The median rose from 323 to 465 ms in 7 s, and hedges began | 290 to 315 ms throughout |
| With that, a cut on a path of 250 ms sustained its own overload | If bundles that obeyed a cut are slow too, the path is learnt in 300 to 600 ms | A stall on a slow path: 3 s with most new payments parked, and 66,728 unconfirmed at the end | Under 1 s, and none |
| The queue that an overload builds before its first cut passed for the path | Bundles that left before the cut do not count, and a much quicker one cuts again | The window's own test: 656 ms against 400 | Passes |
| Bundles that an outage had held took a quarter of the validators just after it | One at a time, unless they delay no new bundle | Z2's test, seeds 1 to 3: 1,057, 921 and 1,141 ms | 820, 642 and 910 |
| Answers come in bursts, and the luckiest sample set the window | A sample raises it by a quarter of the difference, and a middling one caps it | New payments took 557 ms while a backlog drained, and a hedge was refused | 475 |

**Wrong guess.** That the last was caused by counting what a stall had held. Leaving that out changed nothing.

**The retry rule** is a timetable: 0, 500, 600 and 700 ms. Doubling the pause after a refusal from 100 ms sent 720,588 copies in `wallet/tests/outage.rs`, which allows about 650,000.
Doubling alone would let three gateways that are cut off cost a payment its second. The scout is gone: a courier sends no hedge to a gateway whose own trial is overdue, so a stall causes none.

**Other seeds.** With `LOAD_SEED_OFFSET=1`, all the load tests that pass on their own seeds passed too. Offsets 2 and 3 were run only on drafts. There `so_does_its_witness` missed its time with offset 2,
Z2's test had as little as 28 ms to spare, and the stuttering machines' p99 was 393 ms with offset 2, and much the same with the race switched off.

**Timing constants** in the relay, the gateway, the courier and the gateway's messages went from 37 to 18. One more is now written as a rate. Several went by sharing a constant of like meaning,
and some rules use small multiples of one, so there are more thresholds than constants.

## The price

- An overloaded gateway says `busy` after 2.5 s, where it took 125 to 325 ms.
- A wallet that meets four silent gateways in a row waits until 4.7 s for its fifth copy, where it waited until 3.1 s.
- While a queue makes the whole network take over 450 ms, hedges are refused. A lone wallet whose gateway hangs then also waits for 4.7 s. It cannot tell that from being parked, and an earlier copy would park the whole backlog twice.
- A parked HTTP request holds its connection, so only a quarter of the connections may be parked. A request that is dropped withdraws its payment.
- A new payment that is parked in an overload waits behind the whole backlog, and a refused one may stay away for 4 s while there is room.
