# Z2. New payments took 6 s after an outage

Status: partly fixed

**How it showed.** With every validator back and a quarter of the capacity spare, new payments took 6 s, and at the peak up to 19.

**Cause.** There were four. After a stall the window was only what the path had been offered before it, and the held bundles filled that, so new
payments were shed and then sank into the backlog. A dead gateway's new payments were sent again as retries, among the outage's. Copies were slipped
into bundles while the stall's queue was still draining. And a courier sent its whole backlog at once, so that new payments queued behind it in the
courier itself.

**Fix.** First attempts have their own window, as in [Z1](Z1-slow-quorum.md), with no limit for 700 ms after a stall. No copies top up a bundle until that
queue has drained. A first copy that is lost with its connection is replaced by a first attempt, in the courier, the SDK, the lab and the black box. The
courier paces its backlog ([Z7](Z7-courier-backlog.md)). A gateway dials a validator that is down at least every 250 ms, not 500, so that it is back
before the door's patience ends.

**Tests.** `sim: a_rebound_within_capacity_costs_no_new_payment_its_second`; `wallet: a_payment_whose_copy_was_lost_never_joins_the_backlog`; the SDK's
"calls a copy a first attempt until some gateway has refused one". The first fails on the old relay. The others have not been run without the fix.

At first the scripts could not be judged, since the machine lost up to 45% of its time to others, and their controls with no fault mostly failed. On drafts of the fix,
`overload/outage-rebound` gave 949 and 1,015 ms, where it had given 6 s. A copy of `promises/rebound` with no control, at 10,000 to 14,000 a second, passed once
in seven runs, with 974 ms. The others gave 1.3 to 19 s, and every one of the seven would have failed its control. With 150 simulated validators, on a draft, the slowest new payment after `outage`
took 701 ms.

Later, the old and the new code [ran in turn on a quiet machine](../../docs/performance.md#what-the-correctness-fixes-cost) without IFMA, three times each. `overload/outage-rebound` went from
5.5 to 6.4 s to 961 and 1,087 ms, and 1,024 and 971 ms. In the other run its control failed, at 568 ms. `promises/rebound`, at 9,000 a second, went from 10.0, 10.1 and 9.7 s, with five to seven
late seconds, to 11.9, 1.2 and 1.2 s, with three, one and one. Its controls passed, but that of the 11.9 s only just, with a p99 of 293 ms.

**Cost.** The retry rule has one more case. No format changed.

**What remains.** Both scripts still fail on a quiet machine, mostly by under a quarter of a second. The latest runs of `overload/outage-rebound` gave 835 and 1,013 ms,
and 948 and 1,097 ms, and a third failed its control. Those of `promises/rebound`, at 9,000 a second, gave 1,006, 1,131 and 1,252 ms, each in one late second. The run of 11.9 s is unexplained. In that draft's `outage-rebound` with 150 simulated validators (180,000 a second, most sent twice, a
quarter of the gateways dead), the 99th percentile was 3 to 4 s while the rebound lasted, and the slowest took 11 s. The margin is thin in the first second after the return, when what the stall held is served first: at three quarters of capacity the slowest
payment takes about 1 s. Stand-alone wallets are [Z6](Z6-stand-alone-rebound.md).
