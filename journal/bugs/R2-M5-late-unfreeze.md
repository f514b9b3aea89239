# A late unfreeze undid a newer freeze

**Found by** a tester of the bank (a model).

**How it showed.** A frozen account was frozen again, with 200. An older unfreeze with `replaces` then arrived, and was carried out.

**Cause.** A change that changed nothing began no generation, so the older order's `replaces` still fitted. Keys and limits were the same.

**Fix.** A change is in effect only once the generation is beyond the one that it names or, if it names none, beyond the one that it found.
One that names an earlier generation and changes nothing is a copy of an older order. It fences nothing, or any late copy could void a newer order.
A tester of the core (a model) found the same shortcut after a skip, where validators obey a lost generation. A change on a generation below the skip is now always a new order.

**Test.** `a_freeze_that_is_repeated_after_a_skip_revokes_the_unfreeze_that_was_lost` and `an_order_that_changes_nothing_still_fences_an_older_one_that_comes_late` in `crates/bank`. Three tests required a repeat without `replaces` to keep the generation, which is the bug.
Two now require that of a repeat with `replaces`, and the third that nothing else changes.
The simulator's `--controls` finds the old fault, planted as `same-order-fences-nothing`, at seed 3.

**Cost.** A repeat without `replaces` is a new order, and revokes the account's allowances and passes.
