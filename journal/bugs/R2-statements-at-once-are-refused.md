# Statements that were asked for together got 503

**Found by** a tester of the bank's fixes (a model). M13's fix brought it.

**How it showed.** With the gateways 200 ms away, 113 of 150 simultaneous requests for a statement up to now got 503.

**Cause.** A treasury's run has one order for each account, and every boundary counted as the treasury's own. So each took a run.

**Fix.** A run has one boundary for each time.

**Test.** `the_boundaries_of_many_statements_go_in_one_run_and_each_once` in `crates/bank`.

**Cost.** None.
