# T2. A payment was called a duplicate, and was kept

Status: fixed

**Found by.** A tester of the till (a model).

**How it showed.** A sale was paid, refunded in full, and paid again from another account. The second event said `duplicate`, and the money
never went back.

**Cause.** The pay-back asked what had gone back of the first payment, and the event did not.

**Fix.** That of [T3](R2-T3-both-payments-are-duplicates.md). The second event says `paid`.

**Tests.** `a_payment_is_no_duplicate_of_one_that_has_gone_back`.

**Later.** The second payment still stayed if the first was refunded before its pay-back was signed. By [the design](../wallets/one-judgement-of-a-sale.md),
a payment is `duplicate` only once it has gone back.
