# A forger who has a payment can have every gateway shed it

Status: fixed

**Found by.** A [review](../testing/changed-tests-reviewed.md#after-the-fourth-fixes) of the rule for first attempts that join a copy.

**How it showed.** In a test of one relay on a set clock, a client sent 1,000 forgeries with another's valid payment behind them, and did so again 2 ms after each `busy`.
That is 8,000 forgeries a second. The payer sent its payment five times in 3 s, and was told `busy` each time. It was never bundled. Beside the same forgeries
without that copy, it was bundled at once. It has not been tried with real processes.

A lying gateway has each payment that it is sent, and can do this at every other gateway, to many payments with one flood. That breaks D39 and D41. No money is lost, and no answer is false.

**Cause.** A payment that was already in hand took no second place in the queues. It waited in the lane of whoever sent it first, here a suspect's, and all who had joined it were shed with it.
The [rule for first attempts](Z2-new-payments-after-an-outage.md) did not help. It left out a copy that called itself a first attempt, and a joiner that was a retry, and it remembered only
the first origin to join, which could be the forger's. Also, 64 sessions that awaited one payment shut its payer out for as long as it was in hand.

**Fix.** Each origin that sends a waiting payment takes a place in its own lane, and is shed only from that. The first place to be served admits the payment for all of them, so it is bundled once.
The other places are then void. They are dropped when their turn comes, and take no room in a bundle. The rule for first attempts now works within one origin.
The bound of 64 sessions is for each origin. Sessions beyond a payment's first 64 come out of one allowance of 16,384 for the whole relay. It was 2²⁰ at first, which made [a crowd](N-gateway-crowd-stalls-it.md) much dearer.

**Tests.** `relay: a_payment_is_not_shed_with_a_forgers_copy_of_it`, `each_origin_is_shed_only_when_its_own_copy_has_waited_too_long` and
`a_crowd_around_a_payment_neither_shuts_out_its_payer_nor_has_it_bundled_twice`. All three fail without the fix.

**Cost.** A copy counts against its own origin's share of the queue, where it was free, and a void one does so until its turn or its time comes. A waiting payment takes about 60 bytes more, an awaiting session 16 bytes
and not 8. Speed was not measured. No format changed.

**What remains.** `security/forger-or-crowd-has-the-payment` and `security/same-payments-many-origins` pass on real processes, and were not run on the old code. By reading:

- Whoever keeps 16,384 sessions waiting, on payments that each have 64 already, brings the old bound of 64 sessions back.
- Clients behind one address are one origin over HTTP, and share a place.
- An admitted payment belongs to the origin whose place was served. The earlier votes that it needs count against that origin's budget, and if that copy called itself backlog while its bank is suspended, all who await it are refused at once.
