# A witness is ready while an amendment is on one disk

Status: fixed

**Found by.** A tester of banks with no archive and of witnesses.

**How it showed.** By reading. A witness stayed ready when it or its validator could not save a later amendment, and `amendment sign` could make it ready (D46).

**Cause.** Only a new link about the log undid a comparison. The signing command keeps the amendments in effect in memory, and the witness took it for the validator.

**Fix.** A comparison that either end cannot save makes the witness not ready, until the validator's next one succeeds. The command opens its link with another message, and has no bearing on readiness.

**Tests.** `cli: a_witness_is_not_ready_while_either_disk_lacks_a_later_amendment`, `signing_makes_no_witness_ready`.

**Cost.** One more message between a validator and its witness.

**What remains.** A witness that has not yet been told of an amendment stays ready. The validator acknowledges none to its publisher until both disks have it.
