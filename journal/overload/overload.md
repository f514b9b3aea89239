# One design for overload

**Problem.** The network was fast until something made a backlog, and then it stayed slow. With 150 validators at the peak, `53a01c0` did not
recover from an 8 s outage: a minute later, 1.7 of 6.1 million payments had no receipt. A freeze of 29 during a leap in load made payments wait 12 s,
which broke P4. Courier, relay, validator and reader each guessed capacity from latency, in some 35 rules of which most corrected another.

**The suspected cause was wrong.** We expected to find validators shedding different bundles, so that their work made no quorum. Counted in
[the simulator](overload-in-the-simulator.md), they shed nothing, and under 1% of their checks were for payments that missed a quorum. They were 3 to 40% busy
while gateways refused 600,000 payments a second, and half of what did reach them was copies. The collapse was made by senders: each layer read the others' caution
as a shortage and cut further, while wallets sent more copies.

## The design

[The architecture](../../docs/architecture.md#overload) has its four rules. There is one controller, a congestion window at the gateway, which is used once for the
quorum and once for each validator. Validators drop nothing, and wallets keep no statistics. The first commit added 2,475 lines and removed 5,054.

| Option | Why not |
|---|---|
| A fixed credit for each link | It must cover the busiest gateway's round trip, so with 16 or 150 gateways the credits add up to seconds of queue. It remains only as a bound on a validator's memory. |
| Validators state a credit that follows their queue | A validator sees only its own queue. At full size the bottleneck is as often a tunnel or the gateway's own machine, which no credit shows. Liars could also grant credit and never vote, so the gateway needs a window anyway, and then the credit adds nothing. |
| Admit while the oldest bundle is younger than some age | It is on or off. Everything that waits rushes in when it opens, and the delay swings. |
| Estimate the rate as a maximum over recent samples | It remembers a capacity that has gone, which is the case that matters. |
| Order the door by `issued_at` | The payer chooses that, and a wrong clock would starve an honest one. Wallets say which attempt a copy is. A false claim gains no more than that sender's fair share. |
| No signs of life | A frozen gateway then cost each of its payments the whole first deadline. |

These were rejected by reasoning, and were not built, except the last. **Two things differ from the plan** in which receivers state their capacity: no
credit is ever sent, for the reason in the second row, and HTTP has no signs of life, so a stand-alone wallet waits for its deadline.

## Wrong guesses

- **A validator's lag is the age of its oldest bundle.** When several slow validators shared the one spare vote, the one that had been chosen still looked
  least behind, and was chosen until it drowned. Lag is now its load over its rate.
- **A window that is cut to no effect means that the path is long.** Not when the quorum forced bundles past the window. Those no longer count.
- **The alarm against replays is for attackers.** After an outage, honest retries look the same, and it throttled them. A retry now costs a thirty-second of a replay.
- **The lab's fleet could keep a timer for each payment in a heap.** With a million waiting, draining it under one lock stalled the senders, which made more
  retries. Timers are now kept by the millisecond, and only so many are looked at at once.
