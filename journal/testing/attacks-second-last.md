# Attacks on the last fixes

Someone who wrote none of them attacked the gateway's changes for outages and for `Rejected`, and the released keep. Only deterministic tests were run: no real network, and no script.

## Ran

| Suspicion | Outcome |
|---|---|
| [An honest validator's places are dropped, and never asked for again](../bugs/N-relay-places-never-asked-again.md) | Real, and fixed. It needed no race: the liar's vote could be there from the start. |
| [A validator that calls a bundle bad after a quorum has is sent it again](../bugs/Z9-simulated-misses.md) | Real, made by the change to `Rejected`, and fixed. It got the bundle six times. Only a gateway that spoils a bundle meets this. |
| A liar floods validators by reconnecting, while one more validator is silent | No. Nothing more is sent in 4 s of its next 40 links. |

## Only read

- **`Rejected` from f liars** is silence, which they could always keep. Each lowers a bundle's count of voters once, which only calls on the spared sooner.
- **A forged payment holds no window.** A gateway makes the validators' own checks before it bundles, and drops repeated ids. Only those faults make a validator call a bundle bad.
- **Woken validators first.** The order changes only for one that has been silent for 2 s, and it is still probed. A liar can use up the door's one opening in a silence, which leaves things as they were before.
- **The released keep.** It gives way only to a confirmed pay-back 0 of its own payment, so two confirmed keeps for a request would need a payment that was already both kept and returned.
  What stops a pay-back is unchanged, no bill can carry a pay-back's reference, and a till says "paid" only on the receipt of that payment's own keep. Rust and the SDK have the same rule. No test drives a till through it.

## The changed tests

| Change | Verdict |
|---|---|
| `little_is_sent_while_too_many_validators_call_bundles_bad` lost its `should_panic` | The same assertions |
| `a_bundle_that_a_quorum_calls_bad_is_given_up` lost its check that each validator is sent the bundle once | Looser, and it hid the second fault above. The check is back. |

The new tests of these changes all run in virtual time.
