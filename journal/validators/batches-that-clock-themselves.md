# Batches that clock themselves

## The problem

With 29 validators paused, the second slowest of the rest sets the pace. A batch of 2,000 costs a fifth less for each payment than one of 600, and its seal shares one pair of syncs among
three times as many. But a batch grew beyond 600 only as an eighth of what waited. So a slow validator reached its cheapest batches behind a standing queue of 16,000 payments, or 133 ms at the peak.
And four threads took any batch that was due, so a crowded validator ran more small batches side by side, which made each of them slower.

## The rule

A batch gathers once for each batch that is being checked: with two under way it is due at 1,200 payments or after 10 ms. It then takes all that waits, up to 2,000.
A queue is shared among several free threads only if what is left is due for the next. A validator that checks 600 payments in under 10 ms works as before.

This replaced three constants and the test of whether a thread was worth starting.
