# Statements listed a payment that the opening had left out

**Found by** a tester of the operator's tools (a model).

**How it showed.** A payment of format 1 was confirmed after the upgrade, and deposited. The statement opened at -400, and credited it twice.
If a statement had been given before that, it was right until the bank lost both disks. It then changed, with 200.

**Cause.** Every payment of format 1 that came before the first statement was taken for part of the opening deposit. That depends on the journal's order.
The restored bank then mended its checksum by moving the deposit, which has the payment's hash.

**Fix.** A payment that the opening orders leave out has no line, on either side, whenever it turns up.
Older orders do not say, and their statements must not change. Such a bank now refuses a boundary that it could mend only by moving a line of format 1, or a deposit for one.

**Tests.** `a_payment_that_the_opening_left_out_has_no_line_whenever_it_turns_up` and `a_restored_bank_that_cannot_tell_what_its_opening_left_out_refuses_the_boundary` in `crates/bank`.

**Cost.** A held-back payment is in no statement of its payer's, whose opening balance is that much lower. The statements' index is built once more.
A bank that an earlier release upgraded keeps the extra line, with a right closing balance, since it may have given that statement.
