# A paid request is undecided after a backup, though nobody lies

Status: fixed

**Found by.** The promise check.

**How it showed.** In `till-snapshots-unmirrored` of [the check](../testing/check-after-second-fixes.md), three requests that had been `paid` were `undecided` after the till's disk went
back. In the one that was traced, the snapshot had the request, the payment was in time, and every archive was honest and up. [The first check](../testing/check-after-first-fixes.md) saw the same.

**Cause.** It was [the rule for a known backup](M8-restored-till-changes-outcome.md). A sale that the till watched has no keep. A backup that first hears of its payment after the
expiry cannot tell whether the lost run kept it or paid it back.

**Fix.** [Every request ends by a keep](../wallets/keeps.md), which the backup's wallet meets. No request is `undecided` any more.

**Tests.** `promises/paid-becomes-undecided` said BUG, and says ok. `cli: a_backup_gives_the_answers_that_the_lost_run_gave` and `a_restored_till_ends_no_request_on_the_silence_of_one_archive`.

**Cost.** That of [the fix for restored tills](M8-restored-till-changes-outcome.md).

**What remains.** Nothing of its own.
