# An event that had waited hid a refund

Status: partly fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** Beside a second payment, another sale's event said `returned` 0, 8 s after its refund was final.

**Cause.** A Rust till judges its takings ahead, and `/v1/events` held a page while the next event waited 10 s for a pay-back. A slow reader got old judgements too.

**Fix.** A page is sent within 2 s of its first event.

**Test.** `an_event_is_not_kept_while_a_second_payment_is_waited_for`.

**Cost.** A page may be shorter. A 0 in it may still be 4 s old.

**What remains.** `wallet watch` and the library's takings still give a judgement that has waited. `open-bugs/event-behind-a-second-payment-hides-a-refund.py` shows that.
We tried judging a taking again once it had waited for 1 s, and the script passed. But `a_till_that_is_far_behind_asks_about_few_takings_and_still_shows_what_has_gone_back`
timed out on an overloaded machine. We did not learn whether the change was the cause, and took it out.
