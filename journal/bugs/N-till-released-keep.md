# A released keep of a returned payment held its request open

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** By reading, and then in a test of two copies. One signs a keep, which splits the vote with the other's cancel and is released with no receipt. The other never hears of it, and
pays the payment back. The first then answered with that keep for every other payment of the request, so the till turned from one payment to the other until the merchant settled it.

**Cause.** A wallet signs one keep for a request, and counted every keep that was not dead. A released one never dies.

**Fix.** A released keep of another payment does not count once that payment's pay-back 0 is confirmed. That is safe, since a keep and its pay-back are never both confirmed. Until then it
counts as before, for it may have a receipt elsewhere.

**Tests.** `a_released_keep_of_a_payment_that_has_gone_back_gives_way_to_anothers`, and its twin in the SDK's `state.test.ts`. Both fail without the fix. Both test the wallet's state, with no till.

**Cost.** One more clause in [the protocol](../../docs/protocol.md#requests-and-pay-backs).

**Since replaced.** Now that [every request ends by a keep](../wallets/keeps.md), no till pays a payment back before a keep is confirmed, and a confirmed keep outranks a released one. The clause and its tests are gone.
