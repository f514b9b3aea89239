# After skipping lost history, archives never read the log of a validator that was away

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Every archive lost its disk and was started once with `skip_lost_history`, while one validator was away. That validator returned, and no archive ever
read its log. With one other validator down, payments had receipts, three ready archives called them pending, and the bank credited nothing. Separately, if a validator was
lost for good after the skip, an archive on a new disk never copied its log past the hole, even with the option.

**Cause.** A log was skipped only while the option was set, and only on its own validator's word that it had pruned. Nothing showed a stuck log once the archive was ready.

**Fix.** A log that has not got past the archive's horizon may be skipped without the option, since the operator has given up that time already. The horizon follows from
the journal, so nothing new is stored. Every other archive must still answer first, and the leave does not hold during a salvage, which is a new loss.
A log is also skipped without its validator's word if every other archive holds a later part of it and none holds the next record. Any honest one among them has that hole
only because it was allowed to skip it. `tallyline_archive_stuck_logs`, a warning and the alert `ArchiveLogStuck` show a log that cannot go on.

**Tests.** `the_log_of_a_validator_that_was_away_for_the_skip_is_read_once_it_returns`, `the_log_of_a_validator_that_is_gone_is_copied_past_the_hole_that_the_other_archive_has`
and `a_ready_archive_shows_a_log_that_it_may_not_skip`. The script is `money/skip-with-a-validator-away`.

**Cost.** None while no history is lost.

**What remains.** If no more than β logs were skipped there is no horizon, so a further log needs the option again, and the alert says so. If two archives both lack all
of a lost validator's log beyond a hole, each waits for the other until one is taken out of the other's network file.
