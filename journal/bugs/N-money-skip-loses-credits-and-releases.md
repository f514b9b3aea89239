# The procedure for a skip left customers without what the archives had lost

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** `money/lost-history` followed it to the letter, and deposited the 547 payments that the bank logged as held. Ten accounts were still
short, one shop by 13,275. A wallet whose cancel was in the lost history failed every `restore`, waiting for its bank.

**Cause.** The procedure spoke only of payments that are held and logged. The bank never hears of those in the lost history, nor of the cancels there.

A first fix had the operator post the receipts of lost cancels. But a wallet often has no receipt for a cancel, since it needs none once the bank has
released the money, and it saved only who had voted. `money/lost-history` met that once, for a cancel of 1, which was lost for good.

**Fix.** [The procedure](../../docs/recovery.md#restoring-a-bank) has the operator list the lost payments from the statements' export and deposit
them too. The bank cannot do that, since no node has those payments any more.

Releases need no operator. Both wallets now save the votes themselves. Whenever the bank says that it has released less than they prove, the wallet posts them
to `/v1/accounts/{account}/releases`, 32 sets at a time and the newest first, until the totals agree. The ledger takes them as it takes a feed's, and counts
each point once. The route takes void votes and not a release proof: they add up with what the bank has, and have at most 2n votes, where a proof may have n (n + 1).

**Tests.** `a_cancel_with_no_receipt_is_made_good_when_the_bank_forgets_its_release`, `a_bank_that_stays_short_gets_every_cancels_votes_in_turn_and_one_that_is_not_gets_none`,
`a_wallet_hands_a_bank_that_has_forgotten_its_releases_the_votes_of_each_kind`, the bank's `votes_that_no_archive_has_release_their_points_once_and_only_if_they_prove_it`,
and the SDK's "hands its bank the votes of each kind that release its money, when no archive has them". `money/lost-history` no longer posts any cancel by hand.

**Cost.** Deposits by hand, after three archives and both of a bank's disks are lost. A wallet's log holds each set of votes that it counts without a receipt. A bank has one
more route that anyone may call, whose requests it checks one at a time, and at 150 validators it takes bodies of 461 kB where it took 262 kB.

**What remains.** If the wallet's disk is lost as well, nobody has those votes.
