# A liar's hidden vote ended a cancel that the bank never released

Status: partly fixed

**How it showed.** In a test of the wallet's state. A restored wallet's sweep reached two honest validators of six. The wallet was also shown a
liar's vote, which was in no log. It called the sweep `released` and stopped sending it. The bank saw two votes, and the whole balance was stuck.

**Cause.** The fix for [M14](M14-cancel-counted-twice.md). A fatal number of votes proves that money may be released, but not that the bank can
see them.

**Fix.** A cancel with no proof ends only once the bank says that it has released all that the wallet expects. Until then it is sent, and the
floor stays below it.

**Tests.** `a_liars_hidden_vote_does_not_end_a_cancel_that_the_bank_cannot_release`, and the SDK's "goes on sending a cancel that has no receipt
until the bank has released its money". Both failed before.

**Cost.** A cancel that wins without a quorum stays pending while its bank is away.

**What remains.** The hidden vote may be for a payment that then dies of another copy's shorter one. The wallet takes the rest of that range for
released, signs no cancel for it, and waits for its bank for ever. That takes two copies, a split vote, a lying validator, and a server that shows
its vote. `a_liars_hidden_vote_for_a_payment_that_dies_strands_nothing` shows it, and is expected to fail. The cure is for the wallet to hand such
votes to the archives, which take only receipts today.
