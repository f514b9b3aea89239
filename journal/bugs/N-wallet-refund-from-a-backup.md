# `refund` from a restored wallet said that it lacked money which it had

Status: fixed

**Found by.** A tester of the fixes to banks and pay-backs.

**How it showed.** A shop that owned 12.50 put its wallet back from a backup, and a refund of that much failed with "only 12.49 EUR can be spent". A second attempt worked.

**Cause.** Since [pay-backs stopped waiting for money](N-till-pay-backs-hold-the-wallet.md), a refund trusted the allowance that it had fetched at its start. The wallet's sweep came after that,
and the wallet had not heard how much its bank had yet to give back.

**Fix.** A wallet that has ever had a range released asks its bank again before it says so, and then waits for what the bank owes it, as a bill does. The SDK always asked again.

**Tests.** `a_refund_waits_for_what_the_wallet_has_cancelled`, and `wallet/refund-from-a-backup`.
The first of these was seen to fail without the fix.

**Cost.** A refund that such a wallet cannot afford takes two more questions to the bank.

**What remains.** Nothing.
