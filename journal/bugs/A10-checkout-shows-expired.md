# A10. The checkout example showed a paid sale as expired

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A double click opened two requests. When the unseen one expired, it wrote "Expired" over "Paid, and final".

**Cause.** Every order that was waiting wrote to the one screen.

**Fix.** An order touches the screen only while it is the current one.

**Tests.** `explorer/test/checkout.test.ts` now clicks twice, and lets the first request expire. `storage/checkout-shows-expired` said BUG before, and
says ok.

**Cost.** None.
