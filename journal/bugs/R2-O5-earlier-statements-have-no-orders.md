# A restored bank changed a statement that an earlier release had given

**Found by** a tester of the operator's tools (a model).

**How it showed.** `5de9e3f4` gave a statement that closed at 1,000. After the upgrade and the loss of both disks it closed at 6,000, with 200.

**Cause.** M13's fix ordered a boundary only when a statement asked for it.

**Fix.** Once, beside its other work, a bank reads its journal for the times up to which it has booked, and gives each its order.

**Test.** `the_ends_of_statements_that_only_the_journal_knows_get_their_orders_unasked` in `crates/bank`.

**Cost.** One reading of the journal, and one order for each such time. That release journaled only an end that was later than all before it, so nothing can show its other boundaries.

**KW16's refusal.** A restored bank refused a boundary if even one line beyond the nearest 448 had changed sides, as a payment that was stuck at a busy bank has.
It now also finds two such lines among 16,384, by what the nearest 420 cannot explain of each hash. That keeps 64 bits as a check. `a_restored_bank_places_two_payments_that_were_stuck_in_a_rush` tests it. It was later seen to fail with the fix taken out.
With three it still refuses, and that stays pinned. 512 bits cannot place every set of lines, so a whole fix needs several orders for each boundary, which was not built.
