# A paid request is undecided after a backup, though nobody lies

Status: open

**How it showed.** In `till-snapshots-unmirrored` of [the check](../testing/check-after-second-fixes.md), three requests that had been `paid` were `undecided` after the till's disk went
back. In the one that was traced, the snapshot had the request, the payment was in time, and every archive was honest and up. [The first check](../testing/check-after-first-fixes.md) saw the same.

**Cause.** It is [the rule for a known backup](M8-restored-till-changes-outcome.md). A sale that the till watched has no keep. A backup that first hears of its payment after the
expiry cannot tell whether the lost run kept it or paid it back.

**Fix.** None yet. A mirror prevents it, and so would a keep for every sale.

**Tests.** `promises/paid-becomes-undecided`.

**Cost.** None.

**What remains.** The money is kept, and the request is paid again once the merchant settles it. Until then the till says less than it once did.
