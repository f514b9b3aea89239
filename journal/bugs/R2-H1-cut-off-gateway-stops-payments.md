# A gateway that could not help stopped all payments (H1 and KC21)

- **Found by:** a tester of the whole scheme (a model). KC21 was found by reading.
- **How it showed:** one gateway was dead and the other cut off from the validators. `pay` and the SDK timed out, with every validator and archive in their reach.
- **Cause:** a payer turned to the validators or the archives only if no gateway said anything. A refusal counted as an answer, and so did the sign of life that a cut-off gateway went on giving.
- **Fix:** [one rule](../network/when-a-payer-turns-elsewhere.md), `relies_on_gateways`, in the courier, the lab's wallets and the SDK. A gateway with no quorum gives no sign of life, and says `no_quorum` where it said `busy`.
  A wallet's own relay waits up to a second for its links, since it used to refuse the first copy if that had under a minute left.
- **Tests:** `so_it_does_within_its_second_when_the_gateways_have_no_quorum…`, `a_gateway_that_brings_no_proof_is_believed_for_no_longer_than_a_stall`, `a_relay_with_no_quorum_says_so…`, and the SDK's "copies go to the archives as well…".
  `but_never_while_one_is_only_slow_or_busy` asserted KC21 itself. `but_nothing_goes_past_a_slow_or_busy_gateway…` replaces it.
- **Cost:** in a true outage every paying Rust wallet dials the validators, and the SDK sends each copy to an archive too. So does a payment that has been refused, rightly, for 2.2 s.
  A gateway that falsely says `busy` still costs 2.8 s, and one that keeps a payment 4.7 s, or less if the deadline is near.
