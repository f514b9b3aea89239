# The refund of a deposit was lost

**Found by** a tester of the clients (a model).

**How it showed.** `wallet list` shows a deposit with its id. `tallyline refund`, `wallet serve` and the SDK each refunded it, and said `confirmed`. The account was debited, and the money stayed in the treasury, booked as no withdrawal.

**Cause.** Two rules met. A bank returns what a holder pays its treasury, and nobody returns a pay-back, so that two tills cannot send one payment to and fro. Nothing kept a wallet from addressing a pay-back to the treasury.

**Fix.** The one function in each language that says whether a payment can be paid back now refuses a deposit, as the bank's own returns did already.

**What is left.** A wallet of an earlier release can still make such a refund, and the bank must then deposit the amount again. Having the bank return it would change what its books make of payments that it has already booked.

**Tests.** `refunds_never_exceed_the_payment_even_from_a_backup_and_are_not_refunded`, and the SDK's "refunds in parts, never too much, and never a pay-back".
