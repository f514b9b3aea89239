# After a skip, statements counted money that had gone back

*Superseded: a bank [no longer skips lost history](../banks/leaving-a-lost-line.md).*

**Found by** a tester of [W4's fix](R2-W4-skip-strands-money-behind-a-pay-back.md) (a model).

**How it showed.** An account had a `balance` of 1,000, and 400 `held`. Its later statements said 1,400, and its events added up to that.

**Cause.** The payment, or the deposit that stands for it, was booked as a credit. The debit of its pay-back was in the lost history.

**Fix.** The `went-back:` deposit is already the operator's word that the pay-back was made, so it needs no new kind of order. The books mark it as a write-off, and the statements give it a debit line.
A pay-back that turns up later is marked too, and has no line. The mark is in the journal, so no statement changes.

**Weighed.** Taking `held` off would change a statement whenever a hold ends. An event for the debit would be booked twice by a core system that had the real pay-back.
So where the payment itself survived, a reader of the events alone still has its credit, and the deposit's `uncounted: went_back` tells it what to do.

**Test.** `a_payment_that_went_back_in_lost_history_is_in_no_balance_whatever_turns_up_and_when`. It was later seen to fail with the fix taken out.

**Open.** `events_add_up_to_the_balance_though_only_a_pay_back_is_lost` shows the events' sum, and is expected to fail. No fix was built.
A debit needs the lost pay-back's id, by which a core system would know whether it has booked it. Without that, every reader must match pay-backs by `pays_back`, and those that follow today's manual would book it twice.

**Cost.** Older programs cannot read a journal with such a mark.
