# Withdrawals used up a bank's quota for good

**Found by** a tester of the bank (a model).

**How it showed.** With `ranges_a_bank = 64`, a freeze and a first payment failed after 65 withdrawals.

**Cause.** Each revoking cancel took a random point that no floor passes, so validators kept one more range for ever.

**Fix.** Each takes the point after the account's highest, so they are one range. If that gets no receipt in a second, a fresh point above it is tried.

**Test.** `an_accounts_revoking_cancels_take_one_range_between_them` in `crates/bank`.

**Cost.** A freeze takes a second more if a forgotten cancel has its point. A validator that misses a cancel still keeps one more range, and those that were taken before stay.
