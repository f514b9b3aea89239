# Who waits in an overload

Superseded by [One design for overload](overload.md): a wallet now says which attempt a copy is, and gateways serve them in that order.

**Problem.** After 20 s at twice capacity, a shed payment waited up to 50 s while newer ones were served.

**What cannot be avoided.** 32,000 payments at 800 a second take 40 s, so the last is served 20 s after the load has ended, and in any order somebody waits 20 s.
The mean wait, 10 s, does not depend on the order either. In the black-box run that gave 50 s, the last was served 31 s after the load: other traffic took a tenth of the quota, and the
backlog drained below it. So 20 s was the backlog, 11 s lost capacity, and about 20 s the order.

**Cause.** Not the gateway, whose lanes are first come, first served, and hold nothing for more than 150 ms. Couriers retried shed payments newest first, so that after an outage new
payers would not queue behind the backlog. The first to be shed was then the last to be served.

**Rule.** Newest first only among payments that can still make their second. The rest go after those, oldest first.

The scenario's crowd alone, with real processes on a shared machine, one run each. The last column pairs the same receipts with the payments in order.

| | Slowest | p99 | Mean | Within 1 s | Slowest in perfect order |
|---|---|---|---|---|---|
| Newest first | 40.6 s | 39.6 s | 10.1 s | 12,559 | 21.6 s |
| **As built** | 22.7 s | 22.5 s | 10.1 s | 11,713 | 21.7 s |

**Tried and dropped.** A payment that is shed again pauses for up to 1.6 s, and loses its turn. Skipping that pause while 256 others wait took the slowest from 40 to 29 s with four gateways, in virtual time. It did
nothing for two or sixteen, and after a 10 s outage gateways had to say `Busy` 482,000 times and not 188,000.

**Limits.** The order holds within one courier. In virtual time the slowest went from 40 to 25 s with two couriers and gateways, but only from 42 to 40 s with four, and from 55 to 52 with sixteen.
There most retries are shed again, and who gets in is chance. Separate wallets have no order at all. A gateway could give one only by believing `issued_at`, which anyone can set early, or by remembering whom it shed.

## What made it marginal

For a while the whole scenario failed in either order: in three runs of seven on a busy machine, and then two of two, thousands of the crowd were still waiting when it gave up after 60 s.

The guess was the retry window, since 64 payments a route at 250 ms each is 256 a second. With a least window of 128 the crowd was served in four runs of four, on a machine too busy to say more.
Widening the window while a courier has no new payments passed twice, with under 2 s to spare, and then failed on an idle machine. Both were wrong, and neither is kept.

The validators' own counters showed it: they were stamping 300 to 450 a second of their 800, with queues of 500 ms, so something else was spending the quota. Readers had just been made to
[re-send after 350 ms](../readers/payees-and-liars.md) a payment that was near a quorum. In a backlog every payment is that, so each reader sent copies to the very validators that were behind.
It is the loop of [needless hedges](needless-hedges.md) again. With re-sends back at a second, the crowd was served by 49 and 50 s, and the slowest waited 31 s. The version before both changes took 53 s, and its slowest 52.
In the final check, beside three other scenarios, it took 55 s and the slowest 35, so there are only 5 s to spare. The scenario and its checks were not changed.
