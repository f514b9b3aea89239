# A gateway refuses a confirmed payment for good while the archives are slow

Status: fixed

**Found by.** A tester of the core.

**How it showed.** A confirmed payment that validators had forgotten was sent again while the archives were paused. The gateway answered `overlaps` with `retry: false`. The same bytes got their receipt before and after.

**Cause.** The gateway took the archives' silence for an answer. The project's own wallets ignore the flag, but a client that obeyed it would give up on a payment that is final.

**Fix.** `overlaps` says to retry. Only `dead`, which comes with a proof, is final.

**Tests.** `an_overlap_that_nothing_proves_is_not_final`, and the script `storage/confirmed-payment-refused-for-good`. The black box used the flag to catch `overlaps` for a payment that was only shed, and now looks at the code.
The first of these was seen to fail without the fix.

**Cost.** A client that obeys the flag goes on sending a payment whose vote is split, as the project's wallets already do.
