# After a skip, a closed account's money could not be put back

**Found by** a tester of the operator's tools (a model).

**How it showed.** The manual's deposits got 409 `account_closed`. An account that had owned 1,400 was left with 1,000, or with nothing if its closing had survived.

**Cause.** A closing barred every deposit, though these only stand for what the log has lost.

**Fix.** Until the restore is complete, a closed account takes its opening and its deposits, and stays closed. Afterwards it takes only a deposit under the id of a payment that it has received, which ends that payment's hold.

**Test.** `a_closed_account_takes_the_deposits_that_restore_it_and_no_others` in `crates/bank`.
