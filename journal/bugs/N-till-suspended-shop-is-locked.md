# At a suspended bank, one cent from a stranger stopped a shop's wallet

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A customer of another bank paid a request in the wrong amount. From then on the shop could pay nobody, even within its own bank, and no request of its could end.
Cancelling the pay-back did not help, since the till signed it again.

**Cause.** Pay-backs skipped the check for a suspension that bills make, and every bill and keep waits for the votes of all earlier payments.

**Fix.** Both wallets refuse to sign a new pay-back or refund that they know the validators to refuse. Before a pay-back to another bank, both tills also ask the archives for
amendments, since the network file may be old. The pay-back stays in the till's queue, and goes once the bank is resumed.

**Tests.** `a_suspended_banks_customer_signs_a_refund_only_within_its_bank` and `a_till_pays_back_to_another_bank_only_once_its_own_is_resumed` in the wallet, the SDK's
"pays back to another bank only once its own is resumed", and `wallet/suspended-shop-is-locked`.

**Cost.** A pay-back to another bank needs an answer from some archive, and waits a second for one that hangs, or three in the SDK.

**What remains.** A pay-back that is signed just as the suspension takes effect, or on the word of archives that have yet to hear of it, waits like any payment that was on its way. It can now be cancelled,
since the till does not sign it again once it has heard of the suspension.
