# Z5. Two hung gateways cost the second, and with none a wallet waited

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Over HTTP, with two neighbouring gateways frozen, a payment took 1.2 s. With no gateway, `pay` timed out although `--direct` worked at once.

**Cause.** The retry rule gave each gateway 600 ms, and HTTP has no signs of life. A wallet went to the validators only when it was told to.

**Fix.** When two copies in a row are unanswered, the third leaves at 775 ms, in the courier, the SDK, the lab and the black box. A gateway that is short of room has
refused the second by then. A courier that has been told `busy` in the last second does not hurry it: without that rule it slowed the recovery from a stall in the simulator.
An unanswered backlog copy is followed by one to the next gateway, as the protocol says. The courier used to go back to the gateway that the clock named, and so from one liar to another.

A wallet with the default routes starts a relay of its own when a payment is 400 ms old and no gateway's link is up and speaking, and drops it 8 s after the last
copy. Slow or busy gateways never cause that, or one liar could make every wallet dial every validator.

A courier with many payments looks past any number of such gateways. When a route has taken 16 first attempts, and at least one for each gateway, and has given no receipt for 400 ms, the next one
goes to every gateway as a *scout*. If another confirms it within 300 ms while the route still gives none, the route's payments that are under a second old are copied there, and new ones go there for 4 s or until
the route gives a receipt. In a stall nobody confirms the scout, so nothing follows it. Every payment keeps its own times for copies, so a liar that serves only the scout delays none of those that were waiting.

**Tests.** `sim: nor_do_three`, unchanged, and `wallet: one_scout_goes_to_every_gateway_and_the_rest_follow_it_to_the_one_that_confirms_it` fail without scouts.
`wallet: a_payment_goes_straight_to_the_validators_when_every_gateway_is_dead_or_frozen`, `but_never_while_one_is_only_slow_or_busy` and
`no_third_copy_leaves_early_while_gateways_are_busy`; `sim: nor_do_two_such_gateways`; `end_to_end: a_wallet_fails_over_between_gateways_or_does_without`; the SDK's
"a third gateway is asked within the second when two hang". The first of these, the simulator's and the SDK's fail without their rules.
On a quiet machine, `overload/two-hung-gateways` took 807 to 809 ms in three runs, and `promises/pay-waits` 465 ms.

**Cost.** In a stall, a courier sends one payment to every gateway every 300 ms at most. A payment that two gateways leave unanswered may have one more copy. Stand-alone wallets cannot know of others' refusals. When the simulator's couriers ignored them too, a
third copy at 750 ms took the slowest payment around a stall of 1 s from 1.7 to 1.8 s. If every gateway dies, every Rust wallet that is paying asks for the validators' seats for strangers,
and shows them all its address. So does one that is too slow or too far away to hear from a gateway in time.

**What remains.** Three gateways in a row that keep a payment cost it 1.6 s or more if its wallet has too few others for a scout (`sim: nor_do_three_when_each_wallet_is_alone`, expected to fail), or if they confirm some of those. On links they must lie, with signs of life. Over
HTTP it is enough that they hang. Two liars suffice against a courier if one refuses some of its other payments. A wallet cannot tell any of this from a stall, and copies to every gateway would
then multiply the load. If every gateway lies, `pay` still needs `--direct`, and the SDK always needs one sound gateway.

Sending a lone wallet's third copy to every gateway was tried in the simulator, with 16 gateways, wallets that know nothing of each other's refusals, and half of the capacity in use. It passes the test, but breaks
the promise in commoner faults. After a stall of 1 s, the slowest new payment took 1,487 ms and not 918. After a second in which every gateway answered 700 ms late, it took 6,138 ms and not 703, and four times as many copies were sent.
A copy to a fixed number of gateways would only move the fault to one more liar.

**The last fix.** Copies now leave at 500, 600 and 700 ms, and a gateway refuses them while it is slow itself, so a stall does not multiply the load. `nor_do_three_when_each_wallet_is_alone` passes. Trials have replaced the scouts. See [parking](../overload/parking.md), which also has the price.
