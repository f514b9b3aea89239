# An archive took a log whose clock had once leapt forward for level, and took answers back

Status: fixed

**Found by.** A tester of the archive.

**How it showed.** A validator's and its witness's clocks leapt an hour forward and were corrected. Later an archive started on a backup while that validator was down.
A bank's exceptions ended without a death that they had given, the dead payment was unknown, and a sole archive called confirmed sales pending. None of these answers had a `horizon`.

**Cause.** A log counted as level if its time was 30 s past the start, so that a validator could be heard through another archive. The backup's copy of this log already ended in the future.

**Fix.** That rule is deleted. A log is level only once the archive has reached its validator, and holds all that the validator had then. The records may still come from another archive.
No narrower rule by time is sound: once real time reaches the leap, a record from before the start looks just like one from after it. The separate count of validators that vouch for the start is gone too, since a quorum is never fewer.

Readers, audits and banks do not have this fault, by reading. They use one log's time only to say that its later votes are no earlier, which stays true after a leap. Where they ask how far the network has come, they take a quorum's time or that of more than β logs.

**Tests.** `a_log_that_ends_in_the_future_is_level_only_once_its_validator_is_reached`, which also sees the horizon end when the leapt validator is back. The script is `storage/leapt-log-is-level-too-early`, also with `--sole` and `--empty`.

**Cost.** An archive must itself reach a quorum of the validators to turn ready, five of six where it was four. One that it cannot reach counts as down even if another archive gives its log,
so the exceptions keep their `horizon` until it is reached. That used to end after 30 s.

**What remains.** By reading: the time in such a `horizon` is 30 s after the start. A leapt validator can stamp a payment that is dated later. If that one dies with no other vote, the answer has a `horizon`, but its time is too early for that payment.
