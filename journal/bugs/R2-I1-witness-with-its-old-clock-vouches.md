# A witness with its old clock vouched for a validator that was put back with its memory

**Found by** a tester of the archives (a model).

**How it showed.** Both were put back with their memory, and only the validator's clock was corrected. It asked no archive, and said yes to two rivals.

**Cause.** The rule for a running validator was a second copy of the rule for a start, and lacked the test of the witness's clock.

**Fix.** Both use `is_vouched_for`. The clock counts only in the acknowledgement of an entry made after the interruption. An earlier one may just have waited in the socket, and a validator that was paused alone would then need every archive.
So the pulse is now also taken as each entry is made, before the witness is sent it.

**Test.** `a_witness_whose_clock_lags_after_an_interruption_vouches_for_nothing`.

**Cost.** Two more readings of the clock for each seal. It also caused [N24](R2-N24-paused-twice.md).
