# The procedure for a skip left customers without what the archives had lost

Status: partly fixed

**How it showed.** `money/lost-history` followed it to the letter, and deposited the 547 payments that the bank logged as held. Ten accounts were still
short, one shop by 13,275. A wallet whose cancel was in the lost history failed every `restore`, waiting for its bank.

**Cause.** The procedure spoke only of payments that are held and logged. The bank never hears of those in the lost history, nor of the cancels there.

**Fix.** [The procedure](../../docs/operations.md#restoring-a-bank) now has the operator list the lost payments from the statements' export and deposit
them too, and post the receipts of lost cancels. The bank cannot do either, since no node has those payments any more.

**Tests.** `money/lost-history`, which follows the new steps.

**Cost.** Work by hand, after three archives and both of a bank's disks are lost.

**What remains.** A wallet often has no receipt for a cancel, since it needs none once the bank has released the money. Then there is nothing to post, the
limit stays too low, and `reclaim` and `restore` fail for good. `money/lost-history` met that once, for a cancel of 1. `a_cancel_with_no_receipt_is_made_good_when_the_bank_forgets_its_release`
shows it in the wallet's state, and is expected to fail: the wallet waits for the release, with nothing to send and no receipt to post.

No fix was tried, since neither of these two is small.

- **The wallet sends its cancel again.** `released` is a final state in both wallets, and would have to be reopened on the bank's unproved word. It
  also fails once a later payment's floor has passed the cancel, since validators may then refuse it.
- **The bank takes a release proof**, which is the better design. `ReleaseProof::verify` yields points, and the ledger releases by points, so a proof
  that is posted twice, or whose votes come later in a feed, counts once. The bank would pass each range to the ledger as it does a confirmed
  cancel's. But it needs a new route, as a bank takes proofs only from the archives' feeds, and `/v1/receipts` is the archives' and takes only receipts.
  Both wallets must also save the votes behind a release. Today they save only who voted, unless the votes are in another payment's proof of
  death, so `wallet proof --release` can write nothing for a sweep of points that no payment claimed.

By reasoning, an operator who deposits a lost pay-back, and then sees its receipt posted, has counted it twice. The procedure warns of that.
