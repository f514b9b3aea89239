# A salvage gave up a record that its validator still had

Status: fixed

**Found by.** The author of the fix for [a lying archive's holes](N-archive-lying-archive-makes-a-hole.md), by reading.

**How it showed.** The only archive salvaged a damaged journal with `skip_lost_history`, while a validator that had pruned nothing was away. That log got a hole for good. The
archive's acknowledgements then went past the hole, which allows the validator to prune the only copy.

**Cause.** Damage to the archive's own journal allowed a skip without the validator's word.

**Fix.** A skip needs the validator's word that it has pruned, or [the operator's that it is gone](N-archive-skip-with-a-validator-away.md). While it waits for one, it skips in no other
log either, since that validator may have a bundle which the rest have pruned. The first form of this fix missed that, and made holes in the other voters' logs. `/ready` names the validator.

**Tests.** `a_salvage_that_may_skip_waits_for_a_validator_that_is_away` fails without the fix. `a_salvage_skips_the_damaged_record_of_a_validator_that_is_named_as_gone` shows the way out.

**Cost.** Such a salvage is not ready until the validator is back or is named.

**What remains.** It does not wait for a validator whose stamp on the damaged bundle the archive had never read.
