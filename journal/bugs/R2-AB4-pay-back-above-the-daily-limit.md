# AB4. A till does not pay back a payment that is larger than the shop's daily limit

Superseded by [the first part has the number 0](../wallets/first-part-turns-down.md), which also fixes the duplicate.

**Promise.** D33, D54 (a given-up sale keeps money).

**Trigger.** The shop's daily limit is 99. It gives up a sale of 100, and the customer pays it.

**Seen.** The event says `given_up`. After 25 s nothing has gone back, with none of the day's limit used; the log warns "only 99 more can be spent today". By reading, no later day helps; midnight was not run.

**Control.** With a limit of 100 it goes back.

**Cause.** Pay-back 0 must be for all that is left (crates/payer/src/judging.rs:135), and counts against the limit (`Standing::grant`, crates/bank/src/books/standing.rs).

**How often.** 2 of 2 runs; the control passed 1 of 1. Found by a tester (a model).

**Fix.** A late, wrong or given-up payment that is larger than the daily limit goes back in parts, in both languages. When number 0 is refused, the till refunds what the day still allows,
under the next refund number. Number 0 then pays the last part. The bank is unchanged, so the limit binds a stolen key as before.

**Rejected.** The bank could leave pay-backs out of the limit. But an allowance is a range of points, which the key may spend on anything. And a thief could "pay back" every past sale. Either breaks D65.

**Tests.** `an_unwanted_payment_above_the_daily_limit_goes_back_in_parts`, and the same in `several-tills.test.ts`. On real processes 99 went back at once, and the last 1 when the limit gave room.
A higher allowance stands for the next day in all of them: no real midnight was run.

**Cost.** The parts take up to [half of the shop's limit](R2-AH3-parts-take-the-whole-limit.md) each day until they are done. They use refund numbers of that payment, so a merchant's own refund of it may be refused as `reference_taken`.

**Open: a duplicate.** Every till, those of the last release too, takes the payment with the greatest refund for the sale, and returns the other. So a part of a duplicate would make it the sale, the first payment would go back too, and the shop would keep
less than its price. It needs a new kind of pay-back number, which older tills would misread. It goes back once the bank raises the limit. `open-bugs/duplicate-above-the-daily-limit.py` shows it.
