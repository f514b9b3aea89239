# A validator with two old disks signs before a slow archive can stop it

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** Both disks of a validator were rolled back, and it was started while the archives were paused. It signed a fork, and was stopped when they answered.
It then counts as one of the β liars, so no payment is wrong unless more than β do this or lie.

**Cause.** A starting validator gave the archives 2.4 s to show it a newer seal, and then signed.

**Fix.** A witness says whether it has saved a running validator's entry since it started. If so it cannot have gone back, and the start is as before. Having compared logs is not enough: two old disks agree,
and a second start would then skip the wait. Otherwise the validator asks each archive until it answers, and signs only once at least half of those that take a connection have (`has_heard_enough`). No time ends that wait.
Waiting for all would let one archive that hangs keep a network down after a power cut, and so would waiting for a majority of two.

**Tests.** `a_validator_that_starts_with_its_witness_waits_for_slow_archives_however_often_it_is_started`, and the script `validator/signs-before-a-slow-archive`.
At first an archive that had refused a connection still counted as out of reach while it was being asked again, for up to 30 s (`an_archive_that_comes_into_reach_is_waited_for_from_when_it_is_asked`).
The first of these was seen to fail without the fix.

**Cost.** One more flag on the link to the witness. A validator that starts with its witness stays down while most archives in its reach hang, or rebuild their indexes. `/ready` says so.

**What remains.** If half of the archives answer and all of those lie or lack the newer seal, while the one that has it is slow, the validator still signs. So does one whose witness was put back with its memory.
With two archives no rule can do better, since a liar beside a slow archive looks like an honest one beside one that hangs on purpose. The README has this among its known limits.
