# Z9. Eight simulated fault tests miss their limits

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** They were marked as ignored, so nothing ran them. None shows a broken promise: they have over f validators out, a load beyond capacity,
or limits well under a second.

**Cause.** A payer leaves a gateway only when it is refused or after 600 ms, a gateway sheds during a long stall, and a validator that called a bundle bad made room in the window.

**Fix.** The last. `Rejected` now counts as silence, except that the spared are called on at once. If a quorum calls a bundle bad, the gateway's own machine has spoilt it, and it is given up as before:
otherwise it would be sent for ever, and each time validators would stop serving the gateway for 2 s. At first those who said so after the quorum still counted as silent, and were sent it five more times.

**Tests.** `little_is_sent_while_too_many_validators_call_bundles_bad` passes unchanged. `a_bundle_that_a_quorum_calls_bad_is_given_up` guards what was kept, and that each validator is sent it once. The other seven are unchanged, and marked `should_panic`.

**Cost.** With f validators down and one more calling bundles bad, payments wait at the gateway, as they do if that one is silent, and are not answered `NoQuorum`.

**What remains.** Seven tests, with four causes. The figures are measured.

| Tests | What happens | What would pass them |
|---|---|---|
| `a_crowded_gateway_is_eased_before_anything_needs_a_second_copy`, `a_gateway_with_four_times_what_it_can_send_delays_few` | The 99th percentiles are 251 and 703 ms, against 160 and 200. The gateway's own link is full, which it cannot tell from slow validators, so it queues up to its window's aim before it refuses anything. | Only a payer can compare two gateways. The courier's window for each route, which dfaaa4d took out, was put back and passes both. But it raised the 99th percentile of `second_copies_do_not_turn_stuttering_machines_into_an_overload` from 233 to 319 ms, and failed `nor_do_three`, so it trades two promises for limits that are none. Waiting until a route has been slow for 50, 100 or 200 ms passed only the first test. Only 200 also passed the other two, at 270 ms. It was left out. |
| `a_gateway_that_is_cut_off_from_its_quorum_is_soon_passed_by` | The gateway gives signs of life, and holds what it admitted in the first 350 ms, so those payers wait out their 600 ms. The limits are 300 and 400. | A copy must leave by about 200 ms. But `a_needed_validator_that_pauses_briefly_costs_the_length_of_its_pause` looks the same from that gateway and allows 2% of copies. The courier now has [scouts](Z5-hung-gateways.md), which wait 400 ms. At 200 ms they gave 345 and 517, and already left needlessly in `gateways_whose_machine_is_short_of_time_cut_fewer_bundles_and_shed_nothing`, which allows no copy. They would have to leave some 50 ms after the last receipt. |
| `nothing_is_shed_in_the_first_400_ms_of_a_stall`, `a_needed_validator_that_pauses_costs_the_length_of_its_pause`, `so_does_its_witness` | The window closes after 350 ms of silence and the door sheds 325 ms later, in stalls of 1 to 2 s. | A door that holds all first attempts through a silence, and a courier that sends no copy at 600 ms while its scouts find nothing. Holding a few passed the first test, but [broke a promise](N-gateway-cut-off-holds-payments.md) and was undone. Both together were then tried, roughly. Pauses of 1 and 2 s cost 1,065 and 2,065 ms, within the limit, but 480 to 1,200 copies were still answered `busy`, where the tests allow none. Four tests of new payments after an outage failed, among them `a_rebound_within_capacity_costs_no_new_payment_its_second`, at 3.3 s. So that was left out. Holding works against [Z2](Z2-new-payments-after-an-outage.md): all that is held is served before new payments, which have a promise when these have none. So a payment that has waited over a second would have to drop to the backlog's queue, not be shed. That was not tried. |
| `a_dead_gateway_s_payments_are_retried_before_their_votes_are_forgotten` | All 3,080,000 are confirmed, but 3,340 by an archive. New payments alone exceed the capacity, so a lost copy's replacement can be shed, and as a `Retry` it then finds no room for the 3 s that validators remember its votes. | A lost copy would have to stay a first attempt until it is admitted. That was tried in the courier, and left out: just as many, 3,340, came from an archive. So this cause is in doubt. It would also let copies displace new payments in an overload, and change the retry rule in every client. |

**The last fix.** All seven pass unchanged, with [parking](../overload/parking.md) and [the race](../gateways/edges-and-bundlers.md#the-race).
