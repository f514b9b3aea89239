# An archive that started on a fast clock stayed unready after the clock was corrected

Status: fixed

**Found by.** A tester of the core.

**How it showed.** An archive was started a day ahead, and its clock was corrected seconds later. It stayed unready, and `/ready` blamed validators and pruning.

**Cause.** It waits until a quorum of the logs has passed its start, and read the time of that start only once.

**Fix.** Until a quorum of the logs is level, the start is worked out again from the clock and the time that has passed. A clock that is set too far back is then like one that
was behind at the start, which the level logs already make up for. While only the time is lacking, `/ready` says how far ahead the start is, and names the clock.

**Tests.** `an_archive_that_started_on_a_fast_clock_is_level_once_the_clock_is_corrected` and `an_archive_whose_clock_is_ahead_of_the_logs_gives_that_as_its_reason`.
The script is `storage/archive-started-on-a-fast-clock`.

**Cost.** None.

**What remains.** Nothing known.
