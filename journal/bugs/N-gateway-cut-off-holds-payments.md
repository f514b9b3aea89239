# Two gateways that are cut off from the validators cost a payment up to 9 s

Status: fixed

**Found by.** A tester of the fixes to gateways.

**How it showed.** With every validator up, two sound gateways and two that could not reach the validators, the slowest payment took 3.3 to 9.2 s in six runs. Before the change below, it took under a second in three.

**Cause.** A fix for [Z9](Z9-simulated-misses.md) had a lightly loaded gateway keep new payments through a stall. One that is cut off is stalled for ever, so it never said `busy`, and its wallets lost their second in waiting.

**Fix.** That change is undone. It met a test's limit that is no promise, and broke a promise.

**Tests.** `sim: a_gateway_that_hears_no_quorum_turns_even_a_lone_payment_away`, and the script `promises/cut-off-gateways`.

**Cost.** `nothing_is_shed_in_the_first_400_ms_of_a_stall` is expected to fail again.
