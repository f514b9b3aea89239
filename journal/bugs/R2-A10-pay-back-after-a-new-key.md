# A pay-back was journaled as a payment

**Found by** a tester of the bank (a model).

**How it showed.** Just after a bank's new key, another bank's events called its pay-back a `payment` for good.

**Cause.** An unknown key was taken for a customer's. So was the key of any bank that had joined since the process started.

**Fix.** A feed's page is taken only once the key of each bank that may have signed in it is known, by the amendments as they are now.

**Test.** `a_payment_by_a_key_that_may_be_a_banks_is_journaled_only_once_that_is_known` in `crates/bank`.

**Cost.** That feed waits for the amendment. Entries that are in a journal already stay as they are.
