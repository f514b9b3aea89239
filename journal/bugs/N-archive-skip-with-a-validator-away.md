# After skipping lost history, archives never read the log of a validator that was away

Status: partly fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Every archive lost its disk and was started once with `skip_lost_history`, while one validator was away. That validator returned, and no archive ever
read its log. With one other validator down, payments had receipts, three ready archives called them pending, and the bank credited nothing. Separately, if a validator was
lost for good after the skip, an archive on a new disk never copied its log past the hole, even with the option.

**Cause.** A log was skipped only while the option was set, and only on its own validator's word that it had pruned. Nothing showed a stuck log once the archive was ready.

**Fix.** A log that has not got past the archive's horizon may be skipped without the option, since the operator has given up that time already. The horizon follows from
the journal, so nothing new is stored. Every other archive must still answer first, and the leave does not hold during a salvage, which is a new loss.
`tallyline_archive_stuck_logs`, a warning and the alert `ArchiveLogStuck` show a log that cannot go on.

**Tests.** `the_log_of_a_validator_that_was_away_for_the_skip_is_read_once_it_returns`
and `a_ready_archive_shows_a_log_that_it_may_not_skip`. The script is `money/skip-with-a-validator-away`.

**Cost.** None while no history is lost.

**What remains.** If no more than β logs were skipped there is no horizon, so a further log needs the option again, and the alert says so.

The log of a validator that is gone for good is not copied past a hole, which `money/refill-with-a-validator-gone` shows. The first fix skipped it when every other archive
held only a later part. That [let a lying archive make holes](N-archive-lying-archive-makes-a-hole.md), which was worse, and it was undone. An archive cannot tell an honest
hole and a validator that is gone from a lie and a validator that is slow, so a fix needs the operator to name that validator. Until then the archive raises `ArchiveLogStuck`,
and the operator starts it on a copy of another archive's data folder.
