# T11. A phone with a fast clock paid before the request's lifetime

Status: fixed

**Found by.** A tester of the SDK (a model).

**How it showed.** The phone was an hour fast, and the till 10 s. The payer had a receipt, the till said `late`, and that account could not pay the request again.

**Cause.** `BillTask` dropped the request's dates in its constructor, since the request looked expired. The clock was corrected only afterwards.

**Fix.** It works the dates out at each signature.

**Tests.** In `sdk/typescript/test/several-tills.test.ts`: "a phone whose clock is fast".

**Cost.** None.
