# A bank that was upgraded from a backup held nothing back

**Found by** a tester of the upgrade's fixes (a model).

**How it showed.** The backup lacked a deposit of 1,000, and a payment of 400 was `held_back`. The operator repeated the deposit, the holder spent it all, and a late validator confirmed the 400. The bank settled 1,400.

**Cause.** A hold was cut to the balance that the records gave, which was 0, and the rest was noted nowhere.

**Fix.** A hold is always whole. What the records cannot cover is `overdrawn`, just as for a confirmed payment, and so is kept out of the allowance. No hold is of 0 any more, which no deposit could end.
Keeping the cut for a journal that is whole was considered. But of two holds the first may then be given back, and the second confirmed.

**Test.** `test_a_payment_is_held_back_from_a_deposit_that_is_repeated_later` in `upgrade/test_short_records.py`, and `a_hold_is_whole_however_little_the_journal_gives_its_account` in `crates/migrate`.

**Cost.** If much history is lost, payments that never had a receipt are held too. They can now add up to more than the balance, and then tie up later income until the operator has ended them.
