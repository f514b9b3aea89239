# T3. A till called both payments of a sale duplicates

Status: fixed

**Found by.** A tester of the till (a model).

**How it showed.** One till kept the later of two payments and paid the earlier back. A terminal that then caught up printed `duplicate` for
both.

**Cause.** A payment was judged with its own pay-backs only, and not with those of the payment that the till took for the sale.

**Fix.** `Requests::check_kept` asks for those, and judges again. Events and pay-backs both use it. While no archive answers, a second
payment's event waits, and `wallet accept` calls it `doubtful`.

**Tests.** `a_payment_is_no_duplicate_of_one_that_has_gone_back`.

**Later.** `check_kept` was replaced by [the design](../wallets/one-judgement-of-a-sale.md).
