# A liar's hidden vote ended a cancel that the bank never released

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** In a test of the wallet's state. A restored wallet's sweep reached two honest validators of six. The wallet was also shown a
liar's vote, which was in no log. It called the sweep `released` and stopped sending it. The bank saw two votes, and the whole balance was stuck.

**Cause.** The fix for [M14](M14-cancel-counted-twice.md). A fatal number of votes proves that money may be released, but not that the bank can
see them.

**Fix.** A cancel with no proof ends only once the bank says that it has released all that the wallet expects. Until then it is sent, and the
floor stays below it.

The hidden vote could also be for a payment that then died of another copy's shorter one. The wallet took the rest of that range for released, and signed no cancel.
It now counts on the bank only where `fatal` + β votes release a point, since `fatal` of those are in honest logs. It sweeps the other released points too. That cancel is dead
from the start, so no proof of death ends it, and the floor does not pass it.

That left a range on which the other honest validators have all voted for rivals. A cancel gets no vote there, and the money rests on the liar's. The wallet showed it as `returning`,
and waited for its bank in vain. It now [hands the bank its votes](N-money-skip-loses-credits-and-releases.md), and gets that money back.

So the bank's word no longer shows that the logs hold a fatal number of votes. It never quite did, since a lying archive could put a hidden vote in its feed. A wallet that is
restored from its key must find that many, or else be able to cancel again, which validators refuse below a floor. So the floor does not pass a cancel that ended on the bank's word
with fewer than `fatal` + β votes.

**Tests.** `a_liars_hidden_vote_does_not_end_a_cancel_that_the_bank_cannot_release`, and the SDK's "goes on sending a cancel that has no receipt
until the bank has released its money". Both failed before. So did `a_liars_hidden_vote_for_a_payment_that_dies_strands_nothing`,
`a_hidden_vote_neither_kills_the_cancel_that_makes_up_for_it_nor_lets_the_floor_pass`, and the SDK's "a liar's hidden vote for a payment that dies strands nothing" and
"cancels what only a hidden vote releases". For the rest: `a_wallet_does_not_wait_for_split_money_that_only_a_hidden_vote_releases`,
`the_floor_does_not_pass_a_release_that_may_rest_on_a_hidden_vote`, and the SDK's test of that name.

**Cost.** A cancel that wins without a quorum stays pending while its bank is away. After a split vote a wallet may sign one cancel that was not needed. After a cancel that ends with so few
votes, that wallet's floor rises no further, as after a split vote. Validators then keep the account's holes until it fills them.

**What remains.** Nothing that is known.
