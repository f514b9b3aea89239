# A shop with no money ends only one request while its bank is down

Status: open

**Found by.** A tester of the fixes to tills.

**How it showed.** A shop had paid out all that it had, and its bank was down. Its first sale was `paid`. The second stayed `open` until the bank was back, and was then `paid`.

**Cause.** Since [M8](M8-restored-till-changes-outcome.md), every request ends by a keep, which takes one point of the account's line until the bank releases it. Only [one point](N-till-no-unit-for-a-keep.md) lies above the limit.

**Fix.** None was tried. The change stays, because a second answer was worse than this wait. More points above the limit would only move the threshold, and each would have to be shown to make no money.

**Tests.** `wallet/empty-shop-needs-its-bank`, which is expected to fail.

**What remains.** All of it. A shop that leaves some money in its account can end about one request for each unit while its bank is down.
