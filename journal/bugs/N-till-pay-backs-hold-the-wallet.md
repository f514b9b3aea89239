# A pay-back that the shop could not afford made each of its payments take 2.5 s

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A wrong amount was paid while the till was off, and the shop spent part of it. Once `wallet watch` ran, every `tallyline pay` of the shop waited for the wallet's lock.

**Cause.** The till opened the wallet for the pay-back, polled the bank for money for 3 s, paused for a second and began again.

**Fix.** A refund has just fetched the allowance, so it now fails at once if that is too low, as the SDK's always did. The till's queue tries again a second later.

**Tests.** `a_refund_that_the_wallet_cannot_afford_does_not_wait_for_money`, which counts the questions to the bank, and `wallet/pay-backs-hold-the-wallet`.

**Cost.** `tallyline refund` no longer waits 3 s for other money to arrive.

**What remains.** The till still opens the wallet once a second for as long as it owes, and holds it for as long as reading its log takes.
