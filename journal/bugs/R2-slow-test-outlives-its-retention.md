# A ready validator seemed to lack its first payment

- **Found by:** `a_node_that_starts_without_some_files…`, once, on an overloaded machine.
- **How it showed:** `the Validator is ready without these payments: [0]`. The same output says that the test had been running for over 60 s.
- **Cause:** the test's own. A devnet keeps 60 s of log, and this one has no archives to wait for, so the oldest payment was rightly pruned.
- **Fix:** the test keeps its log for a day. Its assertions are unchanged.
