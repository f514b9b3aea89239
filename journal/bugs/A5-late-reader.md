# A5. A late reader confirmed a payment below a past-perfect time that it had reported

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A reader started with `--from newest`. A validator that had missed an older payment then stamped it. The reader fetched its receipt, and confirmed it 3 s below its past-perfect time.

**Cause.** A reader answers only for payments first stamped after its start, but put the others in its log when it met them.

**Fix.** A payment that is first stamped after the start is listed before the past-perfect time passes any timestamp that it can get. So if a quorum dates a payment below the
point at which it was first listed, it is from before the start. The reader then reports `earlier`, a new event, in place of `confirmed`, and nothing afterwards. The test uses only what the reader has itself reported,
so no liar can have a new payment called earlier. The point of listing goes to the scratch files if the payment is forgotten undecided, or is named by a loss notice.

**Tests.** `a_payment_from_before_the_start_is_not_confirmed_below_a_past_perfect_time`, and `a_payment_from_after_the_start_is_confirmed_though_it_was_forgotten_and_past_perfect_went_by` for the other side. The simulator, the lab
and the black box now fail a `confirmed` below the point of listing whatever the start, and an `earlier` for a payment that was first stamped after it. `reader/late-reader-breaks-past-perfect` showed the bug, and now passes.

**Cost.** `follow` has one more kind of line.

**What remains.** Such a payment is still listed as pending and historical first, since one vote cannot tell it from a new payment with an old date, which must be listed. Holding back that line would mean
holding back past-perfect time on a timer, which any liar could then do for ever.
