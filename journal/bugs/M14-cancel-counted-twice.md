# M14. A cancel that won without a quorum was counted twice

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A payment had two votes and its cancel four. The bank released the money, but the cancel stayed in flight for ever.

**Cause.** Such a cancel never has a receipt or a proof of death, and only those settled a payment.

**Fix.** The wallet verifies the cancel's own votes. A cancel whose range they release ends in a new state, `released`, once
[the bank agrees](N-wallet-hidden-vote-ends-a-cancel.md).

**Tests.** `a_cancel_that_wins_without_a_quorum_is_counted_once`, `a_cancel_that_wins_without_a_quorum_is_settled_and_kills_its_payment`,
and the SDK's "a cancel that wins without a quorum needs no receipt". `wallet/cancel-counted-twice` showed the bug, and now passes.

**Cost.** Archives have a new route, `/v1/payments/{id}/endorsement`.
