# Z4. One lying gateway held payments for 10 s

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A gateway passes each payment on in a padded bundle that differs for each validator, and keeps the receipt. At 20 payments a second, a
third took over 1 s.

**Cause.** The next gateway had to fetch a body from every validator. Each was cited once, so it counted as doubtful and was held to a megabyte a second.

**Fix.** A gateway no longer fetches a bundle that at most β validators cite. It asks each of those for its payments' places (`GetPlaces`), which take
a few hundred bytes however the bundle was padded. One validator's places settle only its own votes, so a liar that leaves some out harms nobody else. The budget
of bytes is gone. What is left of it is 250 bundles a second for each validator, which is what liars could already make a gateway ask about.
A gateway takes one answer to each request, and no place in a bundle that it is fetching. At first it took any number, so a liar could make it hold a million places
for one bundle, and could call off a fetch that an honest vote waited for.

**Tests.** `relay: only_the_first_reply_to_a_request_for_places_is_taken` and `a_liars_places_do_not_call_off_the_fetch_that_an_honest_vote_waits_for`;
`sim: padding_those_bundles_costs_no_payment_its_second`, with 6 and 150 validators, and `liars_who_keep_or_falsify_their_places_lose_only_their_own_votes`;
`end_to_end: so_does_one_that_a_gateway_gave_each_validator_in_another_bundle`. The first fails on the old relay, with 2,833 ms. The seeds' liars give false places. On a quiet machine the slowest payment of
`overload/splitting-gateway` now takes 626 ms.

**Cost.** Two new messages between gateways and validators. A validator hashes such a bundle a second time, in the turns that bound its reads from disk.
A split payment still costs its gateway and its payer a quorum of signatures of its own, so a liar that splits over 250 bundles a second for each honest
gateway overloads that path, and those payments wait.

**Later.** The budget is now charged only for what a validator cites beyond the count that β + 1 reach, since one of those is honest. So a real split is limited by the gateway's processors alone.
`sim: nor_does_splitting_a_thousand_bundles_a_second` shows that with six validators.
