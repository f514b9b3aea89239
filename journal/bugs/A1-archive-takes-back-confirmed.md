# A1. A restarted archive took back "confirmed"

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** An archive came back on an empty disk while one validator was paused, and called a payment pending that it had called
confirmed. The black box's `an_archive_takes_nothing_back` failed this way in about one run of three.

**Cause.** An archive was ready once any quorum of its logs had passed its start. A payment with a bare quorum may need a log outside that one.

**Fix.** A snapshot leaves no sign, so every start is treated as one from an old disk (`archive/src/recall`). A log is level once the archive
holds all that its validator had when it was first reached, which needs no clock. A quorum of level logs shows at least one vote for, or
against, every payment that was ever final. For each such payment that is undecided, the archive asks whether the logs that are not level
could confirm or kill it, and whether β hidden votes at an archive that it has not yet heard could confirm it. If so, it answers
`catching_up` about that payment alone, and gives a `horizon` with the lists that it could be in. Meanwhile it sends the payment to the
validators again, and asks the other archives. No time-out ends that. Readiness also waits until nothing is left in doubt and the other
archives are copied, but for no more than 3 s plus the time that the quorum took, so that a liar cannot hold it up.

For a while, a log that was heard only through another archive was level once its time was 30 s past the start. At first that was the start by the archive's
own clock, so one that came back from a snapshot with its clock behind took an old log for a level one, and said "pending" again. The start is now
no earlier than more than β of the level logs put it (`an_archive_whose_clock_is_behind_does_not_take_an_old_log_for_a_level_one`, which failed before).
Since then [no log is level by its time](N-archive-leapt-log-is-level-too-early.md).

Refusing to be ready until every log is level would have been simpler, and would let one validator that is down stop every archive.

At first a bank's feed had no such `horizon`, and so ended as if it were whole while it lacked a payment that it had once shown. The
feeds of the payee's bank now have it (`a_feed_that_may_lack_a_payment_does_not_end_without_a_horizon`, which failed before).

**Tests.** `a_verdict_that_needs_a_missing_log_is_not_taken_back`, `a_death_that_needs_a_missing_log_is_not_taken_back` and
`a_vote_on_the_other_side_of_a_fork_comes_from_the_archive_that_saw_it`. `archive/takes-back-confirmed` went from BUG to ok.

**Cost.** A start takes about 0.1 s longer, and 3 s longer if another archive hangs or a payment is in doubt. A double spend from before the
start that a missing validator or archive could decide is answered with 503 until that one is back, even if the disk lost nothing.

**What remains.** A dead payment whose only votes are in logs that no reachable validator or archive has [is answered with a horizon](N-archive-dead-becomes-unknown.md).
A death that rested on one side of a liar's fork is not fetched from the archive that saw that side.

The feeds' horizon at first let a liar hold up a bank's start for 10 minutes, where it was 10 s. A customer leaves a double spend with α − β votes for a
payment to that bank, and the honest archives restart. A lying archive withholds its receipts from them, so their feeds keep a horizon. It then answers the
starting bank without ever ending its own feed. No history need have been lost. [That wait is gone](N-bank-limit-too-low-without-a-horizon.md).
