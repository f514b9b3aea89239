# A dripping archive held up an audit

**Found by** a tester of slow peers (a model), by reading.

**How it showed.** Each log waited for the slow answers about all the logs before it on its link, though another source had everything.

**Cause.** Logs were tied to eight links, and a source's pace was judged only once an answer had come.

**Fix.** A question takes whichever link is free. A log that gets none in the 5 s of grace turns to the next source. At the last pace it waits as before, so an honest audit on a narrow line still ends.
A link for each log was rejected, since a listener lets one listed key have eight.

**Tests.** The last two in `crates/audit/tests/audit/remote.rs`.

**Cost.** None seen. Bodies that only the dripping archive has still come at its pace.
