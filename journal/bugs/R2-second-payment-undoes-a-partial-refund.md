# T12. A second payment undid a partial refund

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** A sale of 1000 had 400 refunded, and was paid again. The shop was left with 1000, and the sale's `returned` fell to 0.

**Cause.** A till that heard the second payment first kept that, and returned the rest of the other.

**Fix.** The judgement keeps the payment with the greatest refund short of the whole, in any order of arrival. The till may have passed the other as owing
nothing, so the kept payment's debt is to return the one that it displaces. Both wallets refuse to return a payment for the sake of one that has had less
refunded, so it holds with no archive up.

**Tests.** `a_second_payment_that_is_heard_first_undoes_no_refund`, the same in the SDK, and three cases of `vectors/sales.jsonl`. The simulator's tills now
pass a taking for good, as real ones do.

**Cost.** A merchant who refunds a part of the second payment makes that one the sale's, and the first goes back. The log cannot show which of the two the
merchant had in mind.
