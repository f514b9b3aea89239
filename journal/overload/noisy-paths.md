# A window for validators that stutter

**Problem.** With 29 of 150 validators paused, p99 was 8 s. In [that run](../measurements/runs/format-2/150218-whole-scheme.json) a payment that passed the door took 350 ms at the median, and five
of sixteen gateways kept a p99 of 1.2 s while the others parked. So part of the shortfall was the windows' own.

`Size::starved` models it: six of 20 validators stand still for a third of the time, and only one vote is spare. With a stall of 800 ms as they come to be needed, p99 was 8.9 s although the slowest had 110% of the load.
Each figure here is one simulated seed unless it says otherwise.

## What the relay added

Any bundle over 300 ms cut the copies' limit, and only one within a tenth of the quickest widened it. Among stuttering machines new payments alone then filled that limit, so a parked payment waited until the pause was over.
The limit now follows the best rate of the last 300 to 600 ms, and is cut for a moment once a second to see the path.

| The slow validators' capacity, % of the load | p99 before, ms | After | With no window at all |
|---|---|---|---|
| 90 to 130 | 829 | 814 | 712 |
| 80 to 130 | 3,477 | 957 | 931 |
| 110 to 130, and the stall | 8,928 | 2,651 | 1,592 |
| 90 to 130, and the stall | 8,864 | 6,067 | 2,595 |

What is left in the last rows is the order of service. New payments are promised their second after an outage, so the backlog gets only the spare tenth.

| Also tried | Result |
|---|---|
| Calling on the spared after 1.5 times the quorum's forecast, not 50 ms after it | Kept. With 80 to 130%, four seeds' p99 went from 719–1,074 to 633–874. |
| Aiming for twice the path | 2,064 in the third row, but a backlog would hold new payments near the age of hedges. |
| Narrowing new payments' limit only after a second of overload | No gain in three seeds. |
| Sending the spared no finished bundles, or nothing that is not needed | No gain in two seeds. |
| Larger bundles for a slow quorum | Not built. A message costs a validator 36 µs, and its 158 payments 2,200. |
| Taking a lasting delay for the path after 2.2 s, as before, and not 5 | A backlog's own queue passed for the path, and new payments took 1,062 ms. |

## Uneven gateways

The outage test had four equal gateways. With uneven ones, new payments took 8 to 11 s. Validators gave equal shares, so quiet gateways saw no queue, and served their backlog and the busy one's hedges.

| A validator serves | Slowest new payment, ms: 8 gateways; 32, with edges | Share of the spare capacity that the backlog got |
|---|---|---|
| Equal shares | 8,515; 10,924 | 45 to 55% |
| The same, with old payments costing four times as much | 8,932; 11,125 | 14 to 32% |
| The oldest first, which a liar could flood | 508; 503 | 94 to 97% |
| **Shares that follow the queues, up to four to one** | 638; 615 | 91 to 93% |

The price is that a gateway which floods gets four shares and not one.

## An overload through edges

It outlasted its cause for four reasons. The work on one large bundle passed for a stall, after which new payments have no limit. An edge kept sending to a winner that had become slower than the loser.
An edge's own relay won the race, as any new sender does, and took a flood. And an overloaded bundler's new payments had no more room than other bundlers' backlog.
Of seven rates from 1.6 to 2.5 times the capacity, three kept the second with the first two mended, six with three, and all with four.
The price is that edges add no capacity while their bundlers are full but still prove payments within a second.

## A gateway that hangs while all are slow

A refused hedge now says how long its first copy may still take: 300 ms if this gateway parks nothing, and otherwise 4 s. After the short one a wallet sends a backlog copy at the age of 1 s.
A few such copies ride along with new payments. The slowest took 1,587 ms, where the timetable gave 4.7 s. It cannot keep the second, and beside a gateway that is parking it still waits for 4.7 s.

A courier took every path over 300 ms for a slow network, and so never left a gateway that hung on one. It now compares with the path that it has learnt.

## Stand-alone wallets at full size

`wallets-rebound` left 821,088 of 4.14 million payments unconfirmed, with the window and the shares above but nothing else on this page.

- In the lab, a payment kept its place in the queue for new payments' sockets however old it had become. New ones waited some 4 s there.
- Four fifths of that backlog are pursued by two wallets, and the second costs a bundler an earlier bundle's body and 120 signatures. One bundler sent 106,452 requests for what its checks put at 9,000 bodies.
  The likely cause is that a fetch asked four times as many validators every 100 ms. Rounds now lengthen with the number of bodies that are wanted.

By arithmetic the second wallets still cost some 1,200 core-seconds, so that backlog cannot drain at the validators' spare capacity.

## Timing constants

The count is of `const NAME: Duration` outside tests, the lab and the simulator, which gives 143 for `fb2e9d43` and now 210. The payment's path is the courier and its retry rule, `wire/gateway.rs`, the gateway,
the relay, and the validator's `rules/intake.rs` and `rules/mod.rs`. It had 37 and has **19**, or 33 and 15 without the validator's. The link crate, which had 12 and has 13, is not counted.

The last three to go were a budget that is now counted in bundles, and two that now share `SLACK`. The race's margin of 30 ms stays: with 25, a gateway that was cut off was left a round trip later.
Rules use small multiples, so there are more thresholds than constants.

## Still marginal

[Later changes](rebound-at-full-size.md) let the first and the third pass with offsets 2 and 3 too (924 and 857 ms; 1,390 and 3,175), and left 18 timing constants.

Three tests pass on their own seeds and with `LOAD_SEED_OFFSET=1`, and fail with others. None was mended then.

| Test, and its limit in ms | Offset 2 | Offset 3 |
|---|---|---|
| `nor_when_the_gateways_are_nearly_full…`, slowest 1,000 | **1,026** (the old window took 888) | **1,036** |
| `second_copies_do_not_turn…`, p99 300 | **352** | 273 |
| `a_backlog_drains_among…`, p99 4,000 | 1,294 | **4,197** |

**The first.** In the second after the outage a new payment takes 440 to 500 ms at the median. A gateway dies at its end, and that one's payments pay the queue twice.
The backlog was a wrong guess: cutting the copies' limit for 1 or 2.2 s after an outage, or closing it to the backlog for 0.6 s or for good, left both figures exactly as they were.
A gateway could serve such payments first if it knew their age, but a copy whose link broke comes as a first attempt. That was not built.

**The second.** Almost no second copy is sent, so the delay is the slow validators' own. Three changes to sparing gave 342 to 354. Counting a validator as behind after 150 ms and not 300 gave 343.

**The third.** By the figures for each second, new payments alone keep the queue above the copies' limit for two seconds after the stall. So what was parked is refused after 2.2 s, and its wallets pause for as long again.
The same change to 150 ms gave 3,875. It was not kept, since that is one seed and it leaves the cause alone.
