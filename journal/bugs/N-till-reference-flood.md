# A stranger kept a request from expiring with payments to someone else

Status: fixed

**Found by.** A tester of the fixes to tills.

**How it showed.** A stranger who had seen a request made 8,000 cancels of one unit with its reference, and his bank gave all of it back. A till 200 ms from its archives
then never called the request expired, in Rust or in the SDK. While a validator was down he needed only one cancel, which he kept pending with a rival.

**Cause.** A till searched by reference alone. It read every payment with that reference, from the first page at each attempt, within three seconds, and any of them that was
pending held back the search's `caught_up_to`.

**Fix.** The archive indexes a payment with a reference a second time: by reference, payee and amount, or, for a cancel, by reference and account. `GET /v1/payments` takes `payee`
and `amount`, or `cancels_of`. Those are exactly the two lists that a till wants, the right payments and its own keeps, and both tills ask for them. A `horizon` is kept for each
such list too. The amount is part of the search because a till pays a wrong amount back, so that flood would be as free as the cancels. The tills still check what is listed.

**Tests.** `what_a_stranger_pays_with_a_shops_reference_neither_lengthens_nor_holds_back_its_searches` in the archive, `a_till_asks_only_for_the_right_payments_and_its_own_keeps`
in the wallet and in the SDK's `findings.test.ts`, `wallet/reference-flood` and `wallet/pending-payment-holds-a-request`.

**Cost.** An archive hashes and stores one more index row for each payment that has a reference. With the other late changes to its index, it took 13.4 to 13.8 µs a payment, against 12.8 to 14.6. The index's format has changed.

**What remains.** Payments with the request's own payee and amount still count. A pending one holds the request open, [as it must](N-till-paid-in-time-but-expired.md), and
[thousands of dead ones](N-till-dead-flood.md) made the search too long until a later fix.
