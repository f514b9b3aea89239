# T16. An event that had waited hid a refund

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** Beside a second payment, another sale's event said `returned` 0, 8 s after its refund was final.

**Cause.** A Rust till judges its takings ahead, and `/v1/events` held a page while the next event waited 10 s for a pay-back. A slow reader got old judgements
too.

**Fix.** A page is sent within 2 s of its first event. A judgement that has waited 1 s for its reader is made again, together with the rest of its 64, so that
they share the round trip. An earlier try was taken out after a test timed out on an overloaded machine.

**Tests.** `an_event_is_not_kept_while_a_second_payment_is_waited_for` and `a_taking_that_was_judged_ahead_of_its_reader_shows_a_later_refund`.

**Cost.** A page may be shorter. A slow reader with a backlog causes up to 64 more judgements a second.
