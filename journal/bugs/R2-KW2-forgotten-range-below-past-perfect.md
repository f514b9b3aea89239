# A forgotten payment's range began below an earlier past-perfect time

**Found by** the lab, in [a run at full size](../testing/promises-at-full-size.md).

**How it showed.** 196 ranges began up to 1.8 s below a past-perfect time that the reader had reported before it first listed them.

**Cause.** A historical payment's range started from zero, because the reader could not tell whether it had listed the payment before.

**Fix.** It keeps the past-perfect time of every listing that it forgets, those by loss notices included, as a late reader already did for some. A range starts at the first of them.
Only a payment that may have votes from before the reader's start still starts from zero.

**Test.** `a_forgotten_payments_range_starts_at_the_past_perfect_time_of_its_first_listing`, which was expected to fail. The simulator checks that no range is too narrow.

**Cost.** 40 bytes of scratch space for each payment that is forgotten undecided, and a lookup for each historical one.
