# A till that learned a secret late paid nothing back

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** A server with the old key took payments for a new terminal's sale. With the new key it called one `wrong_amount`, and kept it.

**Cause.** Its note of finished pay-backs was past them, and did not depend on the secrets.

**Fix.** The note holds a digest of the secrets with which the till started, and counts for no others. A library's till that has no `use_key` learns of a new key
when it opens a request, and goes back at its next start.

**Test.** `a_till_that_learns_a_secret_late_pays_back_what_it_had_passed_over`.

**Cost.** A till reads its takings again, in the background, after each new secret.
