# An audit listed as pending a payment that had a receipt

**Found by** a reader of the project's own documents (a model).

**How it showed.** Three cases: a vote behind a liar's broken link, a payment that only loss notices name, and any hidden vote in a stranger's audit.

**Cause.** Only a receipt shows such a payment to be final, and a stranger's audit asked for none.

**Fix.** Without `--cut`, a stranger's audit now asks the archives for veiled receipts, by the same rule as an auditor's. That rule already covered payments that more than β validators' notices name.

No fix is possible for an audit of a given cut, or with no archive. It must be a function of the logs, and a liar can keep its vote out of them altogether.
Reading past a broken link would change the format of cuts, and only make the liar hide the vote instead. The payment is listed as pending, never as dead, and `audit --cut books` counts its receipt.

**Test.** `a_strangers_audit_also_confirms_by_its_receipt_a_payment_that_the_logs_never_will` in `crates/cli/tests`.

**Cost.** A stranger's audit asks each archive about each payment that is stuck near a quorum.
