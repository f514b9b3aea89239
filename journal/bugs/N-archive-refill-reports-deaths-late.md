# A refilled archive ended its feed of exceptions without deaths that it had reported

Status: partly fixed

**Found by.** A tester of the core, by reading.

**How it showed.** An archive turned ready on a new disk, and a bank's exceptions ended with no `horizon` and without a dead payment's votes. They came a moment later.

**Cause.** A death is reported by a review, and readiness did not wait for those. One can be due as much as 50 s later.

**Fix.** Once a quorum of the logs is level, every open bundle is reviewed before the archive turns ready.

**Tests.** `a_refilled_archive_has_reported_every_death_by_the_time_it_is_ready`.

**Cost.** Readiness waits for one review of each open bundle. That was not timed.

**What remains.** By reading, a death still comes late, with no `horizon`, if it needs a log that is not level or a long search. Until then a bank that has lost its own books shows too low a limit.
