# A till with only the new key said to deliver a sale that was given up

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** It called the payment `unrequested`, while a till with the earlier secret paid it back. Both languages did.

**Cause.** A reference that fitted none of a till's secrets counted as naming no request.

**Fix.** If it has a request's form, and the till has any secret, the payment is `doubtful`.

**Tests.** `a_payment_for_a_request_of_an_unknown_secret_is_doubtful`, and the same in the SDK's `several-tills.test.ts`.

**Cost.** A good payment for such a request stays `doubtful` at that till. So does one whose payer made up a reference of that form, at every till.
