# A history that was paged across an archive's refill lacked payments, or doubled them

Status: fixed

**Found by.** A tester of the core.

**How it showed.** An archive's disk was replaced between two pages of an incoming history. Of 60 sales a client lacked up to 5, or had up to 4 twice, and every page was a 200.

**Cause.** The cursor of an incoming history, and of a search by reference, was a bare place in the journal. A journal that was filled again has another order.

**Fix.** The cursor names the run that gave it, as a feed's does. Unless the journal is still that run's up to the cursor's place, the answer is a 400, which tells a client to
start again. A restart keeps cursors good. An outgoing history is in the order of ranges, which no refill changes. The tills in Rust and TypeScript needed no change: they
keep no such cursor, count an archive that refuses a page as not having answered, and begin their next search without one.

**Tests.** `a_historys_cursor_outlasts_a_restart_and_is_refused_after_a_refill`, which fails without the fix. The script is `storage/pages-across-a-new-disk`.

**Cost.** None.

**What remains.** Nothing known.
