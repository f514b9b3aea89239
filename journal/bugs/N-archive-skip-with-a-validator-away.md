# After skipping lost history, archives never read the log of a validator that was away

Status: fixed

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

**A validator that is gone for good.** The first fix skipped its log when every other archive held only a later part. That
[let a lying archive make holes](N-archive-lying-archive-makes-a-hole.md), and was undone. An archive cannot tell an honest hole and a validator that is gone from a lie and a
validator that is slow, so the operator now says which it is: `skip_lost_history = [5]` means `true`, and that validator 5 is not waited for. Its log goes on from the lowest record
that any other archive offers, once all have answered, and only if a seal of that validator shows that the log goes so far. The tests are
`the_log_of_a_validator_that_is_named_as_gone_is_copied_past_a_hole`, `the_log_of_a_validator_that_is_gone_is_skipped_only_up_to_what_it_has_signed` and
`money/refill-with-a-validator-gone`, which now names the validator.

If the only other archive lies, it can lengthen the hole in that one log, of which it has the only copy anyway. Naming a validator that later returns can lose what only it had.
