# Fewer bundles before fewer payments

**Problem.** A bundle costs its gateway 150 sends, 150 receives and 120 signature checks whatever it holds, and a validator's quota counts it as 16 payments at least.
The cadence cut bundles by the clock, and the congestion window counted payments. So where bundles were what was scarce, the window shed payments, which relieved nothing.
It even made things worse, since a window was spent in eight bundles however small it had become.

It showed in three places. At half a quota, with no fault, 6% of payments took over a second. Two simulated tests of that missed their limits. And 150 gateways, nine to a
machine, gave a p99 of 9.5 s on noisy hosts. The simulator could not show the last until it was given a cost for each message, on a core that one machine's gateways share.

## The design

While even the nearest validators are slow, a relay may have only so many bundles unanswered, and the next one grows until an answer makes room. That is Nagle's algorithm.
The limit is the relay's share of 300, which is 18 among 16 gateways and two among 150. Of bundles under 16 payments it is two. A full bundle never waits, and none waits
more than 80 ms extra. A cut window is spent in no more bundles than the limit.

Simulated, from one seed. One machine's nine gateways take 7,500 payments a second, and the machine can pass the messages of so many bundles. Cells are p50 and p99 in ms.

| Bundles a second that the machine can pass | 200 | 140 | 120 | 100 | 70 to 80 |
|---|---|---|---|---|---|
| Before | 115; 248 | 408; 986 | 474; 13,773 | 1,692; 18,886 | 10,669; 23,484 |
| **Self-clocked** | 118; 231 † | 139; 273 | 194; 331 | 236; 831 † | 349; 3,508 † |

† Runs of 6 s and not 12, with a nearly final rule. Nine gateways that hold for no more than 80 ms cannot cut fewer than about 75 a second.

At half a quota of 800 a second, the slowest payment now takes 193 ms with two gateways, 290 with three and 403 with four, where it took 3.5 s. With six it takes 1.4 s,
since the longest hold still allows 58 bundles a second and the quota pays for 50.

## What was tried

| Option | Result |
|---|---|
| A limit from Little's law: the bundles that come back in 140 ms, and one more | Good on the crowded machine. But it is wide open until something is late, and under the quota the first burst cost 1.2 s. |
| Pacing at the rate that the path has shown, with no limit | It oscillates, since it learns a round trip late: 1.5 s under the quota. |
| Slow means 1.25 times the least round trip | A relay that starts in a queue takes that for the path. The crowded machine's p99 was 623 ms, against 351. |
| Slow means that the **quorum** takes over 140 ms | It holds bundles when a few validators are slow with *payments*, and larger bundles make those slower still. The test of forty slow validators collapsed. |
| Slow means that **half** the validators take over 80 or 100 ms | The same at 80. At 100 the quota was not always noticed. |
| The limit ends at once, or 2 s after the last sign of a queue | The queue comes back each time: 560 to 760 ms. It now rises by one in each half second. |
| Counting all bundles against the limit of two | The last payments of a stream on a long path waited 104 ms. Only tiny ones count, as in Minshall's variant of the algorithm. |
| No longest hold, and a longer wait before shedding | No better, except with six gateways under the quota. A gateway would hold more connections, and refuse later. |
| A limit that falls to one; spacing the two evenly; letting a bundle overdraw the window | No gain. |

**The token bucket stays.** We had hoped to replace it. But it also protects readers, whose load no gateway can see, and it is what lets a trickle leave at once.

**The 60 ms is a constant, and the tests are sensitive to it.** At 80, one of the four gateways under the quota saw no queue, and the slowest payment took 320 ms against a limit of 300.
A network whose nearest fifth is further away than that is always self-clocked, so a third tiny bundle within a round trip waits.

## Runs of payments

A small gateway that gets 64 payments at a time, and lone ones between, cut 20.6 bundles a second against a budget of 13.3. A large bundle was priced by the time since the last cut
of any size, so one that followed a lone payment was nearly free, and the next lone payment could then afford a cut too. It is now priced by the time since the last *large* cut, and one
cut may be owed. Neither change does it alone (20.2 and 19.1 in a model). Together they give about 14, with no rule for finding the end of a run. Letting a stream owe a cut too made its last payments wait 17 ms, not 8, and failed a fault test.

## On real machines

At full size, 150 uneven gateways then had a p99 of 680 and 426 ms in two runs, and confirmed all that was offered. It had been 9.5 s, on other machines. The aim of 300 ms is still missed.
