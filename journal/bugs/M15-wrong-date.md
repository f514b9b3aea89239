# M15. A wrong date locked the money and the bill until that date

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A payment and its cancel were signed with the clock a year ahead. With the clock put right, `cancel` only returned that
same cancel.

**Cause.** A wallet signed no cancel where one was on its way.

**Fix.** A cancel that is dated over 30 s ahead does not count. A second one is harmless, since votes for cancels add up.

**Tests.** `a_payment_and_a_cancel_with_a_wrong_date_give_way_to_a_fresh_cancel`, and the SDK's "a cancel with a wrong date gives way to a
fresh one". `wallet/fast-clock-locks-money` showed the bug, and now passes.

**Cost.** None.
