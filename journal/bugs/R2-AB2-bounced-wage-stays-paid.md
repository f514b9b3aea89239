# AB2. A wage that was paid back in full is reported as paid by a later run, and is not paid

**Promise.** D53 (a false report); payroll.md: a payee and a reference name a payment "unless the payee pays it back" (C15). Protocol §9 allows only another amount, so this may be meant.

**Trigger.** A batch pays a new hire whose account is not open yet. The bank pays it back. The account is opened, and the same file is run again.

**Seen.** Exit 0, `paid_before` 1, ACSC. The payee has 0, the payer has all its money, and nothing in the output or the CSV report mentions the pay-back.

**Control.** The same row for 501 in place of 500 is paid.

**Cause.** crates/payer/src/judging.rs:70 ignores pay-backs for an equal amount (by reading, so does the SDK's `BillTask.earlier`). Paying again unasked would make retries unsafe (D3), so the report probably has to say that it went back.

**How often.** 2 of 2 runs; the control passed 1 of 1. Found by a tester (a model).

**Fix.** The payer's rule stays, and the report changes. Before it reports, a batch reads the account's incoming list back to its earliest earlier payment, and verifies the receipts of the pay-backs that it finds there (`Wallet::returned`). A row that went back in full is `failed`, and the command exits with 1. A new reference pays it.

**Rejected.** Paying the row anew: a retry would then undo a refund that was meant, or repeat a wage that has since been paid another way. Asking the archives about each row: a file may have a million. Failing when too few archives answer: the payment is final, and a pay-back can come after any answer. The command says that it could not check.

**Test.** `a_wage_that_went_back_in_full_is_not_reported_as_paid_nor_paid_again`, which also has a partial refund and a second device.

**Cost.** A run with rows that were paid before reads the wallet's log back to the first of them, and the archives' list of all that has come in since. A first run does neither. Running 20,000 paid rows again took 0.6, 0.6 and 0.6 s, against 0.4, 0.4 and 0.5 s before, run alternately in a development build on three cores of a busy machine. With all archives paused it took 6.6 s against 3.4 s, in one run each.

**What stays.** `pay --reference`, the wallet's server and the SDK still answer a repeated bill with its first payment, whatever came back. An incoming list is never `fresh`, so a pay-back of the last moment shows only in the next run.
