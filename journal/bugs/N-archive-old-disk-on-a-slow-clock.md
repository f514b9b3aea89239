# An archive on an old disk and a slow clock denied a payment that it had confirmed

Status: fixed

**Found by.** A tester of the core.

**How it showed.** It came back on a backup with its clock ten minutes behind, while the other archive was down and the validators had pruned or were paused. It turned ready,
and answered 404 for the payment. Its history, positions and feed lacked it too, all with no `horizon`.

**Cause.** A log that lies 30 s past the start counts as level, so that a validator can be heard through another archive. Validators could move that start later, but with no word from
them it was the archive's own clock. With the word of only β + 1, one liar could also keep it there.

**Fix.** There is no start until n − α + 2β + 1 validators have been reached and read to their ends, which is four of six. So many include more than β honest voters of every confirmed payment, so the
(β + 1)th latest of their times is not before any such payment. The archive's clock can only make the start later. An empty archive is under the same rule.
Since then [no log is level by its time](N-archive-leapt-log-is-level-too-early.md), so a whole quorum must be reached.

**Tests.** `a_slow_clock_makes_no_log_of_an_old_disk_level_even_with_a_liars_help`. The script is `storage/old-archive-on-a-slow-clock`.

**Cost.** An archive that reaches fewer validators than that at its start is not ready, even if another archive gives it every log.

**What remains.** By reading: if those validators have all stopped sealing for 30 s while the others go on, and the clock is slow too, a payment that only the others stamped is denied without a `horizon`. It cannot be a confirmed one.
