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
limit stays too low, and `reclaim` and `restore` fail for good. `money/lost-history` met that once, for a cancel of 1. It depends on a race, so there is
no test that always shows it, and no fix was tried. One would be for a bank to take a wallet's release proof, which `wallet proof --release` writes.

By reasoning, an operator who deposits a lost pay-back, and then sees its receipt posted, has counted it twice. The procedure warns of that.
