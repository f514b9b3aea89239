# Two copies that sign one bill at the same instant can pay another twice

Status: open

**How it showed.** In a test of the wallet's state. Two copies signed the same bill, on the same range and with the same `issued_at`, and so made
the very same payment. One had other bills waiting, and the receipt let it sign them at once. The other did not skip to the reach. Both paid the rent.

**Cause.** A copy skips to a payment's reach when it adopts it, and it cannot adopt what it has signed itself.

**Fix.** None. A payment has no room for a nonce. The SDK's clock has only milliseconds, so it now draws a bill's microseconds at random. In both
languages the copies must then agree to the microsecond.

**Tests.** `two_copies_that_sign_one_bill_at_the_same_instant_pay_no_other_twice` shows the bug, and is expected to fail. The SDK's "copies that
sign one bill in the same millisecond do not all sign the same payment" failed before.

**Cost.** None.

**What remains.** Run one copy of a wallet at a time.
