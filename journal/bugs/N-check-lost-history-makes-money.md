# A lost payment that had been deposited was credited again when its receipt came back

Status: fixed

**Found by.** The promise check.

**How it showed.** In one run of twelve, `money/lost-history` ended with two limits too high, by 582 and 727. That run was not traced.

**Cause.** A pay-back is never held after a skip. If the operator has deposited a lost one, and a wallet or a till then posts its receipt, the bank credited it too.
A test shows this, and it fits that run. The other eleven runs failed for [lost releases](N-money-skip-loses-credits-and-releases.md).

**Fix. Tests. Cost.** The same as for [a skip on a backup](N-operator-skip-on-a-backup.md), which is this fault in the other order.
