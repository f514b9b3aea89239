# One cancel stopped a bank's account statements while a validator was down

**Found by** a tester of the record (a model).

**How it showed.** A cancel had four yeses of five, and the archives were restarted. Another customer's statement then got 409 `incomplete` until the validator was back.

**Cause.** Any open payment that an unheard log could confirm gave its payee's bank's credits a horizon. A cancel credits nobody, and never ends.

**Fix.** A cancel gives them none. The bank's exceptions still have theirs.

**Test.** `a_cancel_that_a_missing_log_could_confirm_gives_no_horizon_to_its_banks_credits`.

**Cost.** None.
