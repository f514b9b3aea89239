# KT1. Thousands of splits at once ended late

Status: open at full size

**Found by** [the check at full size](../testing/promises-at-full-size.md) (run by a model).

**Cause.** Once archives were 2 s behind, every archive's turn had come for every payment, so all three proposed the same ones. That added to the load which had put them behind.

**Fix.** An archive counts the wait for its turn from when it first could have proposed, too. Reviews get as much of the writer's time as new records took.

**Test.** `archives_that_are_behind_do_not_all_propose_the_same_payments`.
