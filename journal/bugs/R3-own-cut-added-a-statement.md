# The last statement's own cut added an empty statement

- **Found by:** a tester of the second fixes (a model).
- **Cause:** `settle --cut` compared both the cut and the cut-off with the last statement's. After `--until`, the same cut without a cut-off counted as new, so one bank's chain could get a statement that the others' lacked.
- **Fix:** a cut that is given without a cut-off is compared by its heads alone.
- **Test:** `a_cut_or_a_cut_off_that_is_given_again_adds_a_statement_only_for_a_new_receipt`.
