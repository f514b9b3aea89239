# Z1. An idle network collapsed once the quorum took over 350 ms

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With f validators down and one more 400 ms late, or with a slow disk, payments took up to 8 s at 3% of capacity.

**Cause.** A gateway took any bundle over 350 ms for a queue, and shrank its one window on every round trip, whatever the load. A first
attempt had 125 ms at the door, and once refused it sank behind the copies.

**Fix.** First attempts have a window of their own, which is what the quorum delivers in 700 ms, and they wait 325 ms at the door. Copies keep
the old window. Only when first attempts are shed all the same is there an overload, and then the old rules apply to all.

**Tests.** `sim: a_quorum_that_is_slow_and_not_full_costs_no_payment_its_second`. On the old relay it fails, with 8,014 ms. The slowest payment of `overload/slow-quorum` took 8.5 s
before and 0.7 s after, and `promises/slow-validator` now passes with 0.6 s. With 150 simulated validators 300 ms further away, the slowest took 547 ms.

**Cost.** At the start of a true overload the queue reaches 700 ms and not 350, and the first `busy` comes later.

**What remains.** A quorum that suddenly takes 600 ms more cost the slowest payment 1,013 ms in the simulator, since those that are due while it
looks like a stall wait at the door. Above 700 ms the window shrinks as it used to above 350. Whoever can get first attempts shed, with a flood
of valid payments, brings back the old window at that gateway for as long as the flood lasts.

**Later.** New payments pass for 450 ms of silence and not 300, while a quorum has links. The test now also has 600 and 650 ms. A payment that finds the door shut waits for the first answer and then for its own,
so a quorum that suddenly takes over about 750 ms in all still costs the second. A longer opening would leave frozen validators more to wake to.
