# M17. A slow clock cancels a good payment

Status: fixed

**Found by.** A tester of the wallet (a model).

**How it showed.** `wallet resume`, offline and with a clock two minutes slow, called a saved payment off. It was cancelled once the wallet was online.

**Cause.** With no time from the archives, `handle_news` judged a payment's date by the machine's own clock.

**Fix.** Only the archives' time can show that a payment is dated ahead. The SDK already had that rule.

**Tests.** `a_slow_clock_calls_nothing_off_while_the_device_is_offline`. `a_payment_and_a_cancel_that_are_dated_ahead…` had asserted the fault, and now asserts that the bill waits until an archive is back.

**What it costs.** While most archives are away, a payment that a fast clock postdated holds up later bills until its owner cancels it.
