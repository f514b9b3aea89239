# A deposit under a payment's id made a restored bank refuse its statements

**Found by** a tester of the bank's fixes (a model). M13's fix brought it.

**How it showed.** A quiet bank that had lost both disks answered `other_journal` for every boundary since such a deposit.

**Cause.** The books count whichever of the two they meet first, and the checksum had that one's id. The restored bank met the other.

**Fix.** Such a deposit is hashed under the id that it stands for. The hash now also has the account and the change, so a deposit of another amount, or to another account, cannot pass for the payment.

**Test.** `a_restored_bank_takes_a_payment_for_the_deposit_that_stood_for_it_only_if_the_figures_agree` in `crates/bank`.

**Cost.** The restored statement has the same figures, but its line may show the payment in place of the deposit. If the amounts differed, the old boundaries are still refused. No release has the older hash.
