# A second freeze that named an older generation fenced nothing

- **Found by:** the author of `replaces`, by reading, and shown by a tester (both models).
- **How it showed:** two clerks read generation 1. The first froze the account and sent an unfreeze, which was held up. The second's freeze got 200, the unfreeze then arrived, and the holder paid out everything.
- **Cause:** the second freeze was taken for a copy of the first, and began no generation. Two freezes that came together also shared one order, and so one generation.
- **Fix:** a freeze is never a copy. Each request is answered only by the order that was planned for it.
- **Test:** `a_freeze_that_is_answered_has_begun_a_generation…`, and `orders_that_come_together_each_name_a_generation_of_their_own`.
- **Cost:** a late copy of a freeze makes the next unfreeze get 409, so its sender must read the account again. That was already so for a freeze with no `replaces`.
