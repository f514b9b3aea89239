# After any restart of an upgraded bank, a new account's payments were doubtful

**Found by** a tester (a model), as a lead.

**How it showed.** An account was opened just after a restart. While its bank was down, its till called good payments `doubtful`.

**Cause.** A new account's `paid_back_until` must cover every payment of format 1. Each process took its own start, plus 30 s, for the end of that format.

**Fix.** The books keep the date of the treasury's first payment, which is what the first process used.

**Test.** `a_restart_of_an_upgraded_bank_puts_no_new_payment_in_doubt` in `crates/bank`. As first written it passed without the fix, since the played validators' noes set the restarted bank's calendar back to the upgrade. Now the hour passes after those, and it fails without the fix.
