# J2. With one fast clock, one till said paid and another expired

Superseded by [a deadline decides](../wallets/a-deadline-decides.md): no vote's time counts any more.

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** One validator of six was 2 s fast. A sale had two codes, and one was paid 0.3 s before the other expired. Of twelve such sales, both Rust tills called eight `expired`, and they
differed on three. The SDK's tills differed on six.

**Cause.** The fix of [T8](R2-T8-expired-becomes-paid.md) compared the expiry with the receipt's latest vote. One clock can move that, and tills hold different receipts.

**Fix.** The receipt's earliest vote counts. If a quorum voted by the expiry, as it must for the request's own payments, every receipt has one of those votes. Payments for a lost
secret had the same mistake, and now go through the same function, `came_at`. All twelve sales are `paid` at both tills.

**Rejected.** Going by the payment's own date alone. That brings T8 back for any payment that is held up, and any payer whose clock is slow.

**Tests.** `a_payment_that_came_in_time_pays_another_request_whichever_fast_clocks_are_in_its_receipt`, and "a payment pays another request that expires before…" in `several-tills.test.ts`.
In the simulator, tills and archives now hold different receipts.
