# A restored bank left a deposit off its statements

**Found by** a tester of the bank (a model).

**How it showed.** After the loss of both disks, one statement had closed at 1,000 and the next opened at 6,000. Neither listed the deposit.

**Cause.** A payment's timestamp depends on which quorum's votes the bank sees, and only the journal knew which periods had been given.

**Fix.** Each start and end of a period is an order, with a checksum of the lines before it. See [the decision](../banks/statement-boundaries.md).

**Test.** `a_bank_that_has_lost_its_journal_books_each_line_in_its_old_period_whatever_its_new_timestamp` in `crates/bank`.

**Cost.** A statement with a new boundary needs a quorum, and one order. A busy bank may have to refuse an old boundary after such a loss. Statements that were given before this change have no orders.
An older release cannot read the new order.
