# A sale was listed as paid to an account that was never opened

**Found by** a tester of the upgrade's fixes (a model).

**How it showed.** A shop was opened after its bank's backup, and had only received. `migrate` listed its sale as `not_open`, for which the guide offers to return the money.

**Cause.** An old copy's accounts were opened only if they had paid, though the markers in the log named this one.

**Fix.** An account that was paid is opened too if a confirmed marker names it.

**Test.** `an_account_that_only_a_marker_opens_keeps_what_it_received` in `crates/migrate`. The sample has no such account.

**Cost.** None.
