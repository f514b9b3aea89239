# A shop that has spent everything cannot sign a keep

Status: open

**How it showed.** By reading, and then in a test of the wallet's state. The shop spends its whole balance, the sale's money included, before its till has ended the request. The wallet
then refuses the keep for lack of money, and the request stays open. The SDK has the same rule. Nothing is lost, and no answer is wrong.

**Cause.** [A keep](../wallets/keeps.md) is a cancel of one unit, since only a payment that takes a point of the line can rule out a pay-back.

**Fix.** None. A payment of nothing takes no point. A unit held in reserve would keep every wallet from spending its whole balance, and an old copy would not know to hold it. To say
"paid" with no keep would bring back [paid with no money](M8-restored-till-changes-outcome.md).

**Tests.** `a_shop_that_has_spent_everything_can_still_keep_a_sale` is expected to fail.

**Cost.** None.

**What remains.** All of it. The request ends once the account has a unit again, or, after its expiry, when the merchant settles it.
