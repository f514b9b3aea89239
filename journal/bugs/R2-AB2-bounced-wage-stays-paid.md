# AB2. A wage that was paid back in full is reported as paid by a later run, and is not paid

**Promise.** D53 (a false report); payroll.md: a payee and a reference name a payment "unless the payee pays it back" (C15). Protocol §9 allows only another amount, so this may be meant.

**Trigger.** A batch pays a new hire whose account is not open yet. The bank pays it back. The account is opened, and the same file is run again.

**Seen.** Exit 0, `paid_before` 1, ACSC. The payee has 0, the payer has all its money, and nothing in the output or the CSV report mentions the pay-back.

**Control.** The same row for 501 in place of 500 is paid.

**Cause.** crates/payer/src/judging.rs:70 ignores pay-backs for an equal amount (by reading, so does the SDK's `BillTask.earlier`). Paying again unasked would make retries unsafe (D3), so the report probably has to say that it went back.

**How often.** 2 of 2 runs; the control passed 1 of 1. Found by a tester (a model).

**Open.** No fix has been tried. The test that is expected to fail is `open-bugs/bounced-wage-stays-paid.py`.
