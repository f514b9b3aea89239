# At a suspended bank, one attempt to pay another bank locks a wallet

Status: fixed

[A wallet](../endings/wallet.md) now cancels such a payment by itself. The rest of this entry is about format 1.

**Found by.** A tester of the operator's tools.

**How it showed.** Well after its bank's suspension, a customer tried to pay another bank. From then on it could pay nobody in its own bank either, until it cancelled that payment by hand.

**Cause.** A wallet whose network file lacks the suspension signs the payment, and every later bill waits for its votes.

**Fix.** None. In both wallets, the bill that is held up names the payment that it waits for, and says that its owner can cancel that or wait for the resumption.

**An attempt that was undone.** A bill within the bank cancelled the payment unasked, if a gateway had refused it as `suspended`, a verified amendment barred it, no archive showed more than n − α votes for it,
and one archive had read the logs beyond the time of the refusal. That cured the script. But an archive does not sign its count of votes, and the time came from the wallet's clock.
If the suspension caught a payment with nearly a quorum, then an archive that hid those votes, or one that lagged while the wallet's clock was slow, made the wallet split the vote and
[strand the money for ever](M17-split-vote.md). That is worse than a wait that the owner can end, and it needed an exception to the protocol's rule that no live payment is cancelled unasked.

**Other cures.** To ask an archive before signing would add a round trip to every payment between banks, and would still lock a wallet whose archive was slow or behind.

A safe cancel needs the word of α validators that they have not stamped the payment *and never will*. A refusal is not signed. Nor would a signature on it be enough, since the bank may be resumed, and
the payment stamped, before the cancel arrives. The refusal would have to bind the validator, which is a new kind of vote and can itself split. So no small cure is known that rests only on what validators sign.

**Tests.** `known/suspension-locks-a-payer` shows the bug. `a_bill_behind_a_suspended_payment_cancels_nothing_and_says_what_to_do` and the SDK's "pays back to another bank only once its own is resumed, and meanwhile pays within it"
check the message, and that nothing is cancelled. With the unasked cancel put back, both fail because the bill is paid.

**Cost.** `pay` asks the archives for amendments before it reports a bill that was held up.

**What remains.** The bug. It loses no money. A wallet whose network file has been through `amendment fetch` since the suspension is not affected.
