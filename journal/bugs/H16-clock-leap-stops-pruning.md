# H16. After a corrected clock leap a validator never pruned

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Both of a bank's clocks leapt a day forward and were corrected. Nothing after the leap was pruned.

**Cause.** An entry's age was measured by seals' timestamps, which stand still until real time catches up.

**Fix.** An entry is also old once the process has run for the retention time since it was released.

**Tests.** `the_log_ages_while_timestamps_stand_still_after_a_corrected_leap`. The script `validator/clock-leap-stops-pruning` now passes. The test fails with the fix taken out.

**Cost.** None. A restart begins that count again, but a disk that is nearly full is [pruned whatever the age](H2-archive-fills-validators.md).
