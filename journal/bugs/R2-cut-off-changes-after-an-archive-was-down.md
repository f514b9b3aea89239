# One cut-off gave two statements after an archive was down

**Found by** a tester of the archives (a model).

**How it showed.** A payment was final by a receipt with a liar's hidden vote, and a paused validator voted after the cut-off. One archive had been down, or got a new disk.
The first `settle --until` owed 777, and later ones 0, all with exit 0.

**Cause.** An archive took a receipt, from a client or another archive, only for a payment that it had not confirmed. And `settle` stopped at the first archive that gave any receipt.

**Fix.** `KnownPayment::is_advanced_by` is the one rule for taking a receipt: it confirms the payment, or has a new voter and an earlier quorum. After a late receipt, `settle` asks the next archive.

**Tests.** `an_archive_that_has_confirmed_a_payment_by_a_late_vote_copies_an_earlier_receipt` and `a_receipt_from_after_the_cut_off_does_not_end_the_search`.

**Cost.** One more question to each archive for each overdue payment that ended after the cut-off. A receipt that overtakes a slow log may be journalled though its payment is confirmed.

A receipt that only absent archives have has [its own entry](R2-O7-cut-off-and-an-absent-archive.md).
