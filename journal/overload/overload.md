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
quorum and once for each validator ([since replaced](stalls-and-slow-validators.md) by a forecast). Validators drop nothing, and wallets keep no statistics. The first commit added 2,475 lines and removed 5,054.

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
- **It does not matter which gateway a retry goes to.** In the first runs at full size, refused payments scattered over all 16. Every bundle then held payments of every sender, and each
  sender had to check the votes of nearly every bundle. The network confirmed 160,000 a second after an outage, though it could do 259,000. A sender's copies now keep together.

## At full size

[The first three sets of runs](../gateways/the-path.md) were on different machines, of which the second were the quickest. [A fourth](../gateways/the-path.md#the-fourth-set) followed the mends named below.

| 120,000 a second | First set | Second | Third | Aim |
|---|---|---|---|---|
| Outage: new payments under 1 s after | | | 2 s | 5 s |
| Outage and rebound: the same | Not before the load ended | 8 s | 10 s | 5 s |
| Twice capacity or more: confirmed a second | 259,000 | 293,000 | 249,000 | 90% of capacity |
| The slowest that was admitted then, ms | 1,066 | 1,168 | 1,034 | 1,000 |
| 29 out at a leap: slowest, ms | 342 | | 331, 296, 415 | 1,000 |
| 150 uneven gateways: p99, ms | 4,784 | 457 | 9,503 | 300 |
| Stand-alone wallets: p99, ms | 7,373 | 241, 238 | 1,835 | 300 |
| Stand-alone wallets, outage and rebound | | | **Did not recover** | 5 s |

## What was still wrong

*The explanation below was mostly wrong. The causes were found later, for [stand-alone wallets](stand-alone-collapse.md) and for [many gateways](../gateways/self-clocking.md).*

**The window is freed when a quorum has answered, and a copy's real work begins only then.** Validators answer a copy with their votes on the first bundle. The gateway
fetches that bundle and checks 120 more signatures, for what may be one payment. While validators are the bottleneck this does no harm. When the gateway's own processors are, it is a loop:
payments pass the wallets' 600 ms deadline, their copies take the processors, and more pass it. In the last row above, gateways fetched 170,000 bundles and checked 25 million votes for
3.1 million receipts. A bundle had its answers in 0.35 s and ended after 3.5 s, and validators' machines were a quarter busy. The lab's wallets shared the gateways' machines, and took more of them than the gateways did.

The simulator did not show it, since it charges nothing for packets. The likely mend needs no new rule: keep a bundle in the window until its votes have been checked, so that the door sheds
copies when they are what is slow. It has not been built, and a contested payment, which keeps its bundle open for seconds, must not then hold room.

On one machine one thing is worse than before. [A backlog waits over twice as long](../measurements/one-machine-0.1.md), though new payments recover sooner.

## The thresholds

These are the four rules in full, as they stood when format 2 was introduced.

1. **Only a gateway sheds, and before it fans out.** It keeps a congestion window: the payments that may be waiting for a quorum. There
   is no limit until a bundle takes over 350 ms. Then the window is what the quorum has just shown that it delivers in 280 ms, and it grows
   while bundles are prompt. Bundles that a long stall has held do not count, and the window starts again from what was in use before it. If two seconds of that leave the delay above 300 ms, the path is slow and not full, and both times are raised. A copy that has found no room after 125 ms is answered `busy`, with a time to come back.
   A first attempt that is turned away nearly always loses its second, so those have a wider window: what the quorum delivers in 700 ms, and no limit for 700 ms after a stall, or for 350 ms after a silent quorum is linked again. They wait
   for 325 ms, or throughout a stall if one bundle would hold them all. Each client that sends a payment has a place of its own, and the first to be served serves them all. A first attempt that has joined its own client's copy begins its wait when the copy's ends. If they are shed all the same, new payments alone exceed the capacity, and until none has been shed for 350 ms they have the window and the patience of copies.
   Bundles get fewer before that happens: while even the nearest validators take over 60 ms, a gateway may have only its share of 300 unanswered, and the next one grows for up to 80 ms more. (`relay/src/{window,intake,cadence}.rs`)
2. **What was admitted is finished.** A gateway never gives up on a bundle for slowness, and sends it again only to a validator that has overtaken it, or as a probe after a silence. A validator
   answers everything, gives its senders equal shares, and stops reading a link that is beyond its credit. (`validator/src/rules/intake.rs`)
3. **A validator that is behind is sent only what the quorum needs of it,** and the rest when it has room. A gateway forecasts each validator's delay
   from its answers. A bundle goes to the 120 that should answer soonest, counting last any that has been silent for 2 s, and to all others that keep up. One that has had over 50 ms of queue for 350 ms
   on end is held to that queue until it has caught up. Bundles that an outage has held for over 2 s go four at a time unless there is room, so that restarted validators serve new payments first. (`relay/src/{fanout,link}.rs`)
4. **Copies come last.** A wallet [retries](../../docs/protocol.md#the-retry-rule) at times that depend only on the payment's age, and says which attempt
   it is. Gateways serve first attempts, then retries, then the backlog, which may fill only half of the window, and none while earlier copies' votes wait to be checked.
   Over HTTP, a backlog that is refused more than 4,000 times a second is asked to wait longer. A courier has a congestion window of its own for its backlog.
   When its gateway gives no receipts, it sends one payment to all the others as a scout, and the rest follow only if that is confirmed at once.
   (`wallet/src/{retry.rs,courier/{backlog,scout}.rs}`, `gateway/src/refusals.rs`)
