# T2. A payment was called a duplicate, and was kept

Status: partly fixed

**Found by.** A tester of the till (a model).

**How it showed.** A sale was paid, refunded in full, and paid again from another account. The second event said `duplicate`, and the money
never went back.

**Cause.** The pay-back asked what had gone back of the first payment, and the event did not.

**Fix.** That of [T3](R2-T3-both-payments-are-duplicates.md). The second event says `paid`.

**Tests.** `a_payment_is_no_duplicate_of_one_that_has_gone_back`.

**What remains.** If the first payment is refunded in full just as the second is judged, or before the second's pay-back is signed, the
second stays though its event said `duplicate`. Read again from the start, the refunded payment's event says `duplicate`.
