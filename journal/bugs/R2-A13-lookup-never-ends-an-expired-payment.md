# A lookup said `pending` for good of an expired payment

**Found by** a tester who checked a record of requests (a model).

**How it showed.** Every validator had refused a late payment, and the archives still said `pending` 30 s after its deadline.

**Cause.** An archive sent the validators only a payment that already had a no in some log, since asking about a payment must not pay it.

**Fix.** It also sends one whose deadline a quorum of the logs has passed, which can no longer be paid.

**Tests.** `asking_about_a_payment_that_is_in_no_log_sends_it_to_the_validators_only_after_its_deadline`.

**Cost.** Validators log noes for such lookups, within the bounds that lookups already had.
