# Banks that were already upgraded kept two wrong answers

**Found by** the fixer of M8 and M9 (a model).

**How it showed.** Where `5de9e3f4` had done the upgrade, the bank said that no history was lost, without knowing. An account that it had opened since kept a `paid_back_until` that did not cover format 1.

**Cause.** Both fixes rested on something that only newer orders say.

**Fix.** Opening orders with no `left_out` line are of an earlier release, and the bank then says `lost_history_before`.
An account that does not date from format 1 shows a `paid_back_until` no earlier than the bank's last payment of that format.

**Test.** `a_bank_that_an_earlier_release_upgraded_vouches_for_nothing_that_its_orders_do_not_say` in `crates/bank`.

**Cost.** At such a bank, an old account's wallet needs most archives for its first allowance of format 2. What a till has already shown as received stays so.
