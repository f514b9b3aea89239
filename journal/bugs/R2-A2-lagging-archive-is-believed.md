# An audit and a settlement believed a lagging archive

**Found by** a tester of readers, archives and settlement (a model).

**How it showed.** With one validator down and the first archive behind, a stranger's audit left out a confirmed payment, and one cut-off gave two statements.

**Cause.** The first source's end was taken for the log's end. And a cut-off was settled once a quorum of the logs had passed it, though a vote in another could have made a payment final.

**Fix.** Every source is asked, unless the validator itself has given its log up to the present. `CutOff` works out from the signed heads which logs are not known up to its time,
and the books refuse a statement that those could change. [The choice](../readers/cut-off-with-a-log-missing.md).

**Tests.** `a_copy_that_is_behind_does_not_say_where_a_log_ends` and `a_cut_off_is_refused_just_while…` in `crates/audit/tests`, and `a_cut_off_that_hangs_on_an_absent_validator…` in `crates/cli/tests`.

**Cost.** While a validator is down, each archive that hangs costs one time-out. On a busy network `--until` then usually refuses, until the validator is back or the banks agree on the cut that it proposes.
