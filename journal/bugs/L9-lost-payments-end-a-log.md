# L9. After 8,192 lost payments an honest validator's log was never read again

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A validator lost 14 full bundles. Its later votes counted in no statement, and with one other validator down there was no statement at all.

**Cause.** Every statement carried every notice so far, so notices had a limit for all time. A run that failed also kept nothing.

**Fix.** A statement carries only its new notices, and the limit is for one run. It is 12,288, the most that one honest seal can lose, so every run gets further, even one that then fails.
An audit, which may have no next run, takes about two million divided by β + 1.

**Tests.** `each_extension_gets_past_more_lost_bodies_even_one_that_fails` and `each_statement_takes_a_bounded_number_of_new_notices_until_the_log_counts_again`.
`reader/lost-bundles-end-a-log-for-settlement`, which now damages the bundles on both disks: BUG before, ok after.

**Cost.** Once there are notices, one statement's cut is not complete alone, so `audit --cut` also takes a folder of statements. A liar can add about 1 MB to the books at each settlement, where it
could add that once. Those notices stay in `export.json`, which is read into memory. `--max-lost-payments 0` stops that.

**What remains.** An audit of a validator that has lost more than its share (69,905 payments at 150 validators) needs `--max-lost-payments` or a second run with `--export`, and says so.
