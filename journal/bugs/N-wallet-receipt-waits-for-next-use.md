# `pay` may exit before the archives have its receipt

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** By reading. It matters when a liar's vote in the receipt is in no log, since the payee's bank may then need the
receipt.

**Cause.** `pay` did not wait for the queue that hands receipts to the archives, which pauses for a second first. The receipt was saved, and went when that
wallet was next used, or when the payee's till was given it.

**Fix.** After it has shown the payment, `pay` has every archive's queue run at once, and waits for that. So do `refund`, `wallet resume` and the SDK's `close`.
A program that holds a `Wallet` calls `hand_over_receipts`.

**Tests.** `cli: pay_offers_the_archives_its_receipt_before_it_exits` and the SDK's "offers an archive its receipt before it has closed", which failed before;
`a_payer_can_wait_until_its_receipts_are_handed_over_and_learns_of_a_refusal`.

**Cost.** `pay` exits up to two round trips to the archives later, and [up to half a second later](N-check-pay-exits-late.md) if one hangs. Archives check a receipt for most such payments.

**What remains.** An archive that is down, or takes over half a second, gets the receipt at the wallet's next use or from another archive, and `pay` says so. Waiting longer
would let [one archive hold up a wallet](H12-one-archive-stops-a-wallet.md).
