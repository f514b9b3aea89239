# A forger who has a payment can have every gateway shed it

Status: open

**Found by.** A [review](../testing/changed-tests-reviewed.md#after-the-fourth-fixes) of the rule for first attempts that join a copy.

**How it showed.** In a test of one relay on a set clock, a client sent 1,000 forgeries with another's valid payment behind them, and did so again 2 ms after each `busy`.
That is 8,000 forgeries a second. The payer sent its payment five times in 3 s, and was told `busy` each time. It was never bundled. Beside the same forgeries
without that copy, it was bundled at once. It has not been tried with real processes.

A lying gateway has each payment that it is sent, and can do this at every other gateway, to many payments with one flood. That breaks D39 and D41. No money is lost, and no answer is false.

**Cause.** A payment that is already in hand takes no second place in the queues. It waits in the lane of whoever sent it first, here a suspect's, and all who have joined it are shed with it.
The [rule for first attempts](Z2-new-payments-after-an-outage.md) does not help. It leaves out a copy that calls itself a first attempt, and a joiner that is a retry, and it remembers only
the first origin to join, which can be the forger's. The bug is older than that rule.

**Fix.** None yet. Each origin that sends a payment needs a place in its own lane, and must be shed only from that. By reading, 64 sessions that await one payment also shut its payer out
for as long as it is in hand, so that bound must go by origin too.

**Tests.** `relay: a_payment_is_not_shed_with_a_forgers_copy_of_it` shows the bug, and is expected to fail.

**What remains.** All of it. A payer can still go straight to the validators with `--direct`.
