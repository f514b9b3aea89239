# KS13. One customer's wrong payments delay another's pay-back

Status: open

**Found by.** A model that listed what the project's own documents admit.

**How it showed.** After 3,000 payments of the wrong amount, another customer's pay-back took 12 s.

**Cause.** A till works through its takings in order, 16 at a time.

**Fix.** None was built. Payers would have to take turns in the work queue of both languages, which also forwards every receipt. Putting a busy payer's takings
among the failed ones would be worse, since only 16 of those are tried each second. Every pay-back is still made, once.

**Tests.** `one_customers_wrong_payments_do_not_delay_anothers_pay_back`, which is expected to fail.
