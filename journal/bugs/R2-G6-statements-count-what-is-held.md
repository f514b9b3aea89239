# After a skip, statements count money that has gone back

**Found by** a tester of [W4's fix](R2-W4-skip-strands-money-behind-a-pay-back.md) (a model).

**How it shows.** An account has a `balance` of 1,000, and 400 `held`. Its later statements say 1,400, and its events add up to that.

**Cause.** The payment, or the deposit that stands for it, is booked as a credit. The debit of its pay-back is in the lost history. A payment that had survived was always booked so. One that was lost too used to be left out, which made the statement right and cost the customer that much.

**Why it is open.** Taking `held` off would change a statement whenever a hold ends. Refusing would leave such an account with no statement for good. It needs a line for the lost debit, which an order of a new kind could carry. That was not built.

**Test.** `statements-count-money-that-went-back` is expected to fail.
