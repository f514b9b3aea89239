# The manual had customers reclaim before a restore was complete

**Found by** a tester of the operator's tools (a model).

**How it showed.** `wallet reclaim` failed with `catching_up` for an account that the operator had changed, and `python3 -m upgrade.rehearsal` ended there. Nothing was lost.

**Cause.** Since the fix of [KL10](R2-KL10-replaced-key-pays-after-a-skip.md), such a holder gets no allowance until the restore is complete, for its orders may be only half repeated. The manual kept its old order, and CI does not run the rehearsal.

**Fix.** Reclaiming is the last step, in the manual and in the rehearsal.

**Test.** The rehearsal, which the tester saw fail in the old order and pass in the new.
