# A shop that has spent everything cannot sign a keep

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** By reading, and then in a test of the wallet's state. The shop spends its whole balance, the sale's money included, before its till has ended the request. The wallet
then refuses the keep for lack of money, and the request stays open. The SDK has the same rule. Nothing is lost, and no answer is wrong.

**Cause.** [A keep](../wallets/keeps.md) is a cancel of one unit, since only a payment that takes a point of the line can rule out a pay-back.

**Fix.** A cancel may take the first point above its allowance's limit, and the bank releases the point at the limit as it does those below. That point is then below the new limit, so the account
can spend no more than before.

**Tests.** `wallet: a_shop_that_has_spent_everything_can_still_keep_a_sale` was expected to fail, and passes. `cli: a_shop_with_no_money_ends_its_requests_and_gains_nothing_by_it` needs the real bank to
release such points. The SDK has both, and `vectors/payments.jsonl` has a cancel one point above its limit and one two above.

**Cost.** A rule of validity has changed, in the validators, the SDK and the black box. An open account with no money can now sign cancels, as one with a unit always could.

**What remains.** A shop with nothing has room for one keep, so the next waits for its bank's release.
