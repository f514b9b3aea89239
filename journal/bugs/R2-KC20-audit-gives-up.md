# An audit gave up although its sources had everything

**Found by** a reader of the project's own documents (a model).

**How it showed.** Four earlier entries each left a case: an only archive that is busy twice, an audit that gains slowly on the logs, a line under 12 Mbit/s, and a source with a short piece of a fork.

**Cause.** Each was a fixed bound that honest conditions could reach: one retry, 16 questions for a log's end, every log's bodies at once, and one order of sources.

**Fix.** An archive that hangs up is asked up to five more times within 30 s. A question for a log's end counts towards the 16 only if it shows no gain.
Once bodies have come too slowly for more logs than a quorum can do without, the logs take turns on the line. Sources that lead into a fork are joined again with each left out in turn.

**Tests.** In `crates/audit/tests`: `an_archive_that_hangs_up_is_asked_again_but_not_for_ever`, `an_archive_is_followed_for_as_long_as_the_audit_gains_on_it`,
`bodies_are_fetched_over_a_line_that_is_too_narrow_for_all_logs_at_once` and `nor_does_a_piece_of_it_that_stops_short_of_the_cut`. All have scripted sources. None was tried with real processes.

**Cost.** A lying archive can keep a question for 30 s more. The bounds are still finite, so an archive that stays busy, or two sources that each give a piece of a fork, still fail the run, which says why.
