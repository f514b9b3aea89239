# A repeated `settle` added an empty statement

**Found by** a tester of the bank (a model) for `--until`, and by one who followed up its leads for `--cut`.

**How it showed.** A run was killed after it had written its statement, and was run again. It exited with 0 and printed "net 0" for a cut-off at which the bank owed 700. That bank's numbers and hashes then differed from the others' for good.

**Cause.** The only guard was whether the last cut reached the cut-off, and a cut that is made for a cut-off always ends just before it. One test even required the empty statement.

**Fix.** A statement names its cut-off. A run that repeats the last cut or cut-off draws up the same cut again, and returns the last statement unless a `--receipt` adds a payment.
Never writing an empty statement would have been simpler, and wrong: on a day with no payments the job would print yesterday's positions, and they would be paid twice.

**Cost.** The field `until`, which earlier programs refuse. See [the decision](../readers/cut-offs-by-the-logs.md).

**Test.** `a_cut_or_a_cut_off_that_is_given_again_adds_a_statement_only_for_a_new_receipt`.
