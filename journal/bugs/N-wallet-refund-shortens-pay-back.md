# An unfinished refund shortened a pay-back

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** By reading. A till's pay-back is for all that is left of a payment, and is signed once. If a refund of part was in flight
and then died, the payer stayed short.

**Cause.** What is left counted payments that might still die.

**Fix.** Pay-back number 0 waits until the payment's refunds have ended.

**Tests.** `a_pay_back_of_all_that_is_left_waits_for_an_unfinished_refund`, and the SDK's test of the same name.
The first of these was seen to fail without the fix.

**Cost.** A refund that stays contested holds up that payment's pay-back.
