# A deposit under the id of a payment of format 1 made money

**Found by** a tester of the operator's tools (a model).

**How it showed.** Format 1 had counted a payment of 400 and a deposit under its id once. The bank was upgraded from an older backup, and its operator repeated that deposit. The account owned 405, and spent 805.
Where `5de9e3f4` had done the upgrade, a deposit for a payment that had gone back counted too.

**Cause.** The books could not find a payment of format 1 by its id. Nor did they know which of those an opening had counted, and the upgrade asks the operator to deposit the others under just such a name.

**Fix.** The books note those ids, and older books add them from the journal at their first start. The opening orders end with the payments that they leave out, and a deposit for any other adds nothing.
With older opening orders the bank takes only the deposits that `bank.undecided.jsonl` names, and refuses the others. That file can be edited, so it never leads to a 200 with no effect.
Such a deposit to an old account waits until the bank has read most archives. `migrate` names each credit that the closing lacks, since the new bank may never hear of it.
The teller decides all this. The books still count every confirmed deposit, so no stored limit changes.

**Tests.** `a_deposit_under_the_id_of_a_payment_of_format_1_counts_only_if_the_upgrade_left_that_out` in `crates/bank`, and `a_credit_that_the_log_has_lost_is_named…` in `crates/migrate`.

**Cost.** One row for each payment of format 1, and one more reading of the journal. A payment that the closing has, and that every archive lost before the new bank read it, is known only to the operator.
