# The procedure for a skip left customers without what the archives had lost

Status: fixed

**How it showed.** `money/lost-history` followed it to the letter, and deposited the 547 payments that the bank logged as held. Ten accounts were still
short, one shop by 13,275. A wallet whose cancel was in the lost history failed every `restore`, waiting for its bank.

**Cause.** The procedure spoke only of payments that are held and logged. The bank never hears of those in the lost history, nor of the cancels there.

**Fix.** [The procedure](../../docs/operations.md#restoring-a-bank) now has the operator list the lost payments from the statements' export and deposit
them too, and post the receipts of lost cancels. The bank cannot do either, since no node has those payments any more.

**Tests.** `money/lost-history`, which follows the new steps.

**Cost.** Work by hand, after three archives and both of a bank's disks are lost.

**What remains.** By reasoning: an operator who deposits a lost pay-back, and then sees its receipt posted, has counted it twice. The procedure warns of that.
A cancel that was released without a receipt has nothing to post.
