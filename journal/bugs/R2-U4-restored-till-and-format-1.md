# U4. Tills disagreed about requests of format 1

Partly superseded: a till with no wallet [no longer says `expired`](../wallets/a-deadline-decides.md#requests-of-format-1).

Status: fixed, but for requests that an earlier release called expired

**Found by.** A tester of the upgrade (a model).

**How it showed.** A request that had run out after the upgrade was paid late. It was `expired` at its own till, and `paid` at one that was made from the key. A
real sale showed there as `unrequested`.

**Cause.** An old reference has no expiry, so nothing in the log tells a late payment from a timely one. The sale was saved under the new label's key, and
looked for under the old.

**Fix.** Such a request can be paid until its expiry is in the log, at every till. A till with the wallet signs format 1's mark before it says `expired`, and tills of both
languages look for it. A late payment with no mark is `doubtful` until the request is asked about, and is then the sale. The old key points to the order that
has found its sale.

**Tests.** `test_a_till_from_the_key_agrees_with_the_one_that_was_upgraded` and `test_a_late_payment_before_any_expiry_is_marked_is_the_sale_at_every_till`, in
`upgrade/test_upgrade.py`. The SDK's are in `several-tills.test.ts`.

**Cost.** One cancel for each old request that expires. It stays open while the wallet cannot sign.

**What remains.** Earlier releases signed no mark, and a till that is opened without its wallet cannot. If such a till has said `expired`, a payment that comes afterwards is the sale
at any other. By reading, the same holds for a till that asks in the moment between a payment's receipt and the mark's. The money stays in each case.
