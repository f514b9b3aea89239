# A validator with a wrong clock said that it was ready, and refused every payment

- **Found by:** a tester of the core (a model).
- **How it showed:** after a corrected leap of both clocks it voted no on everything. After a time switched off with its clock standing still, it refused everything as early. Another member then took its turn to stop its validator, and payments and freezes stalled.
- **Cause:** the alarm meant "the wall clock is being ignored", and neither case ignores it.
- **Fix:** the alarm means that the two clocks disagree, or that the log is ahead of them. `/ready`, `status` and `ClockLeap` follow it.
- **Rejected:** voting by the corrected clock. A no in round 0 is not remembered, and is safe only because its reason lasts, so the same payment could get a no and then a yes.
- **Tests:** `a_clock_that_stood_still_while_the_validator_was_off_raises_the_alarm` and `the_alarm_lasts_while_the_log_is_ahead_of_a_corrected_clock`.
- **Cost:** a validator whose witness's clock has stepped is not ready until that is corrected, though it still votes.
- **What the fix broke:** `status` then said that wallets could not pay while they did, as a tester of the fix (a model) showed. It now counts a validator that declares gaps and seals the right time.
