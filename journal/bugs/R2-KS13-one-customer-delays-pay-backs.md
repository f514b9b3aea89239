# KS13. One customer's wrong payments delay another's pay-back

Status: fixed

**Found by.** A model that listed what the project's own documents admit.

**How it showed.** After 3,000 payments of the wrong amount, another customer's pay-back took 12 s.

**Cause.** A till works through its takings in order, 16 at a time.

**Fix.** Payers take turns in the work queue of both languages, among new takings and among those that have failed. A round ends after a second, to let in what has come meanwhile.
Putting a busy payer's takings among the failed ones would have been worse, since only 16 of those are tried each second.

**Tests.** `one_customers_wrong_payments_do_not_delay_anothers_pay_back`, and the same in `several-tills.test.ts`.

**Cost.** One more read of each taking. Only the next 16,384 take turns, to bound memory.
