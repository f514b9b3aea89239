# A long audit failed, because it asked an archive for its heads only once

Status: fixed

**Found by.** A tester of the core, by reading.

**How it showed.** Validators pruned beyond the heads that an archive had first given, as they do if reading the archive outlasts their retention. The audit then failed with too few logs, although the archive had every missing record.

**Cause.** The archive's heads were kept for the whole run, so it seemed to have nothing beyond them.

**Fix.** When a log is wanted from its known end or beyond, the archive is asked for that end again. That happens at most 16 times for each log, so an archive that grows and never reaches what the validators retain cannot keep an audit going for ever.

**Tests.** `what_validators_prune_while_an_archive_is_being_read_comes_from_that_archive` failed before the fix. `an_archive_that_grows_and_never_reaches_the_validators_is_not_followed_for_ever` guards the bound. Both have a scripted archive on a real link. It was not tried with real processes.

**Cost.** One more question to an archive for each log of which it seems to have nothing new.

**What remains.** An audit that reads hardly faster than the logs grow can use up its 16 questions. It then says where the logs stop.
