# A9. The explorer showed refused payments as stamped, and incomplete figures as whole

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** "Lately stamped" listed a payment that every validator had refused. After a hole, a shop that had been paid had received "nothing".

**Cause.** The page ignored a stamp's exclusions, and the `horizon` of positions and lists.

**Fix.** It leaves out what the stamp excludes, and says of an answer with a horizon that it is incomplete, and up to when.

**Tests.** "shows as stamped no payment that the stamp leaves out" and "says that an answer with a horizon is incomplete".
`storage/explorer-overstates` went from BUG to ok.

**Cost.** None.

**What remains.** "Lately stamped" reads one validator's log, so a liar's stamp can appear there. Opening the payment verifies it.
