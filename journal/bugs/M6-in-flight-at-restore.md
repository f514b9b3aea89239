# M6. A payment in flight at a restore was confirmed beside the new one

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A gateway held two payments while their wallet was restored. The second was signed again on a lower range, and both were
confirmed.

**Cause.** A restore learned only of payments that validators had stamped, and an unstamped one could lie anywhere on the line.

**Fix.** A payment in flight now lies either on the next free point, or within the reach of a confirmed one. A restored wallet sweeps both
before it signs. See [the wallet's turn](../wallets/taken-points.md).

**Tests.** `a_held_payment_is_not_confirmed_beside_an_old_copys`, and the SDK's "does not let a payment that a gateway held be confirmed
beside an old copy's". `wallet/payment-in-flight-at-restore` showed the bug, and now passes.

**Cost.** After a restore, or a crash with many payments in flight, the balance waits for the bank's release.

**What remains.** A sweep can split the vote on a lost payment that is half stamped, which is [M17](M17-split-vote.md).
