# A daily limit below a dead payment locked the account

**Found by** testers of the wallet and of the bank (models).

**How it showed.** A payment of 500.00 died with two yeses, and the bank set a daily limit of 100.00. No wallet could then pay 1.00, reclaim or restore.

**Cause.** A wallet must cancel all that a dead payment claimed before it pays again, and a cancel must fit the allowance. The Rust wallet signed nothing,
and the Python example signed an invalid cancel. A limit below the day's payments also put the allowance below the settled points, where no cancel fits at all.

**Fix.** Both cut a cancel where the allowance ends, as the SDK did already. Each release raises the allowance, but that alone takes a step for each unit once the day's limit is used up.
So the bank, whose cancels no limit binds, clears the line whenever it gives an allowance that does not reach the end of what has a yes. Asking is the trigger,
so nothing need be remembered across a restart, and accounts that are locked already are freed. No allowance ends below the settled points.

**Test.** `a_dead_payment_that_ends_beyond_a_lowered_limit_is_cancelled_in_steps` in `crates/payer`; `the_bank_cancels_what_a_daily_limit_puts_out_of_the_holders_reach_and_nothing_else`
and `a_daily_limit_below_what_was_paid_today_still_lets_the_holder_cancel` in `crates/bank`; `test_a_gap_that_ends_beyond_a_daily_limit_is_cancelled` for Python.
The simulator's `--controls` finds the old fault, planted as `daily-limit-locks-the-line`, at seed 25.

**Cost.** A few cancels by the bank. A range that only the wallet knows of, since no validator voted for it, is still cleared in steps.
