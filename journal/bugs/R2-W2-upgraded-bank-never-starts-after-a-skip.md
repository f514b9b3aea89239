# An upgraded bank never started after a skip, if an old account had been closed

**Found by** a tester of the operator's tools (a model).

**How it showed.** It exited at every start, since an opening order could not be carried out.

**Cause and fix.** As in [W1](R2-W1-closed-account-after-a-skip.md). The refused deposit was `format-1`. Passing over the refusal would have lost any balance that had not been withdrawn.

**Test.** `a_closed_account_takes_the_deposits_that_restore_it_and_no_others` in `crates/bank`. The tester's script passes too.
