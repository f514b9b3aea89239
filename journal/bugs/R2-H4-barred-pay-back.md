# A barred pay-back blocked withdrawals

**Found by** a tester of the bank (a model).

**How it showed.** At a suspended bank, two withdrawals that were repeated in turn got 503 for a minute.

**Cause.** Validators give a barred pay-back no vote. Its run was cancelled only once the account had no errand at all.

**Fix.** A run is cancelled once none of its own errands waits.

**Test.** `a_pay_back_that_gets_no_votes_makes_way_though_some_withdrawal_is_always_waiting` in `crates/bank`.

**Cost.** A withdrawal can still wait 8 s for the pay-back's turn to end, and need one repeat.
