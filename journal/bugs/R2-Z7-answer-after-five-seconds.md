# A payment in an outage waited 5 s for its answer

- **Found by:** a tester of the core (a model), with `stories/a-parked-payment-is-answered`.
- **Cause:** since [KT15's fix](R2-KT15-suddenly-slow-quorum.md), a light load leaves for longer. Such a payment is not parked, so it waited out the relay's whole time-out.
- **Fix:** after 2.5 s a request gets `no_quorum` as soon as too few validators are answering. Its bundle goes on.
- **Test:** `a_request_that_has_left_is_answered_once_the_quorum_counts_as_silent`.
