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

The scripts could not be judged, since the machine lost up to 45% of its time to others, and their controls with no fault mostly failed. On drafts of the fix,
`overload/outage-rebound` gave 949 and 1,015 ms, where it had given 6 s. A copy of `promises/rebound` with no control, at 10,000 to 14,000 a second, passed once
in seven runs, with 974 ms. The others gave 1.3 to 19 s, and every one of the seven would have failed its control. With 150 simulated validators, on a draft, the slowest new payment after `outage`
took 701 ms.

**Cost.** The retry rule has one more case. No format changed.

**What remains.** Both scripts must still be seen to pass on a quiet machine. In that draft's `outage-rebound` with 150 simulated validators (180,000 a second, most sent twice, a
quarter of the gateways dead), the 99th percentile was 3 to 4 s while the rebound lasted, and the slowest took 11 s. The margin is thin in the first second after the return, when what the stall held is served first: at three quarters of capacity the slowest
payment takes about 0.9 s. Stand-alone wallets are [Z6](Z6-stand-alone-rebound.md).
