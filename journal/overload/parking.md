# Parking before refusing

**This design is not in the product.** [Edges and bundlers](../gateways/edges-and-bundlers.md) has its code, the tests that it fails, and what to do next.

**Problem.** A gateway refused a payment after 125 to 325 ms, and each refusal came back as more requests. Nine simulated tests and three scripts missed their limits
([Z2](../bugs/Z2-new-payments-after-an-outage.md), [Z5](../bugs/Z5-hung-gateways.md), [Z6](../bugs/Z6-stand-alone-rebound.md), [Z7](../bugs/Z7-courier-backlog.md),
[Z9](../bugs/Z9-simulated-misses.md)), and every fix had added a timer.

**The rules tried.**

1. At the rate that the quorum answers, the backlog may queue at the validators for 100 ms, retries for 200 and new payments for 600. Nothing passes after 300 ms of silence.
2. New payments go first, then retries, then the backlog, and senders take turns.
3. A new payment that has waited 300 ms joins the backlog, which is answered `busy` after 2.2 s more, or sooner with no quorum.
4. If new payments alone are too many, their queue is cut to 200 ms and the newest go first.

In the simulator, with lone wallets at 80% of capacity and one gateway of four dead after an outage of 4 s, no new payment lost its second, and the backlog took over 90% of what was spare.

The first draft parked, had one window formula, and let wallets send copies at 500, 600 and 700 ms. It failed 18 of 49 load tests. Each row below is one simulated seed.
Rows that name several changes were not run apart.

| What went wrong | Change | Before | After |
|---|---|---|---|
| Once a queue passed 500 ms, every payment had three more copies, and those that were served kept it there | A gateway refuses retries while its own new payments take over 450 ms. A hedge's refusal changes nothing at the wallet. | Lone wallets at 80% of capacity: 27,000 to 87,000 duplicates a second, and new payments took up to 10.6 s | Under 3,000, and 546 ms |
| Retries had no limit until a bundle was late, and the rate for new payments followed the last sample down | Retries are limited as soon as there is any queue; each kind keeps its own rate | Frozen validators wake: 3,951 ms | 722 ms |
| The first gateway to be back won the [race](../gateways/edges-and-bundlers.md), and got twice its share | A way that was itself late excuses the others; new payments have no limit until a bundle is timed after a stall | Far validators at 90%: 4,735 ms | 857 ms |
| A waiting backlog made a bundle due at once, but only new payments had room. So bundles of 16 used up the window. | Each kind is due by itself. With it, spared validators are called on after 600 ms at most and not 300, and a slower path is believed after 5 s and not 2.2. | Z2's test: 1,100 ms | 899 ms |
| Sixteen gateways under a quota leave gaps of 320 ms between answers. Each passed for a stall, and opened the window. | Only a path that was well can stall that briefly | 450 duplicates a second of 800 at the end | None |
| A crowd's copies were hashed on the relay's thread, and shared a queue with a courier | Sessions hash their own payments, and those that only echo others queue apart | Up to 8.6 s, on real processes | 760 ms |

**Wrong guesses.** That newest-first should hold always: after a stall it would bury the payments that came first, so it holds only in an overload. That a courier could tell a liar from a stall by
silence alone: it also has to remember that a stall has just ended, or it hedges what the stall delayed. That held bundles should go to restarted validators strictly two at a time: that was best for
new payments (608 against 763 ms in the second after the return), but it would leave a quiet network waiting for seconds, so a quick link takes more.

**Timing constants** in the relay, the gateway, the courier and the gateway's messages went from 37 to 21. One of the 21 is now written as a rate. Several went by sharing a constant of like meaning,
and a few rules use small multiples of one, so there are more thresholds than constants. The aim was 18.

**The price.**

- A wallet that meets four silent gateways in a row waits until 4.7 s for its fifth copy, where it waited until 3.1 s.
- While the whole network takes over 450 ms, hedges are refused. A lone wallet whose gateway hangs then also waits for 4.7 s.
- A parked HTTP request holds its connection, so only a quarter of the connections may be parked. A request that is dropped withdraws its payment.
- A new payment that is parked in an overload waits behind the whole backlog.
