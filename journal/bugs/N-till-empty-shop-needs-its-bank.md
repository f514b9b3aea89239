# A shop with no money ends only one request while its bank is down

Status: fixed

[A till now signs nothing](../endings/till.md) to end a request. The rest of this entry is about format 1.

**Found by.** A tester of the fixes to tills.

**How it showed.** A shop had paid out all that it had, and its bank was down. Its first sale was `paid`. The second stayed `open` until the bank was back, and was then `paid`.

**Cause.** Since [M8](M8-restored-till-changes-outcome.md), every request ends by a keep, which takes one point of the account's line until the bank releases it. Only [one point](N-till-no-unit-for-a-keep.md) lies above the limit.

**Fix.** None for the wait, which costs only time. The till now says that it needs its bank, and that money left in the account avoids this. These cures were examined.

- **Nothing in a wallet alone can do it.** Validators know only the limit that the bank has signed, so each point up to it takes one keep, and there are no others. A keep has no room for a second request,
  and an answer with no keep can be given twice. A reserve of units would help no new shop, and would stop a wallet from spending its balance.
- **More points above the limit make money.** With a limit of L, cancel point L + 1 and leave L free. The release raises the limit to L + 1, and L can be spent, though nobody paid for it.
- **The bank could put off a release** until the limit has reached its point. That makes no money: the uncancelled points below the limit always equal the funds. But a limit is then no longer deposits, credits
  and releases added up, which is promised, and which wallets rely on when they wait for a release.
- **Validators could stamp a higher point only above their own cancels,** from the limit up. That makes none either, since the honest voters of a release deny a quorum to every payment on those points. But a validator
  that has missed one keep would refuse all later ones, and each would have to remember which of its ranges are cancels.

The last two change what is valid, in validators, banks, the SDK and the black box. Neither was built: a mistake there makes money, and this bug loses none.

**Tests.** `wallet/empty-shop-needs-its-bank`, which is expected to fail, and demands the till's explanation. The SDK's "says that a shop with no money waits for its bank".

**What remains.** The wait. A shop that leaves some money in its account can end about one request for each unit while its bank is down.
