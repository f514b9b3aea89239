# U4. A restored till misjudged requests of format 1

Status: partly fixed

**Found by.** A tester of the upgrade (a model).

**How it showed.** A request that had expired after the upgrade was paid late, and was `paid` at a till that was made from the key. A real
sale showed there as `unrequested`.

**Cause.** An old reference has no expiry, and the upgraded till left no mark of one. The sale was saved under the new label's key, and
looked for under the old.

**Fix.** The till signs format 1's mark before it calls such a request expired. The old key points to the order that has found its sale.

**Tests.** `test_a_till_from_the_key_agrees_with_the_one_that_was_upgraded`, in `upgrade/test_upgrade.py`.

**Cost.** One cancel for each old request that expires. It stays open while the wallet cannot sign.

**What remains.** A late payment that comes before any till has marked the expiry is still the sale to a till that lacks the request.
Nothing in the log tells it from a timely one. The money stays in either case. An old sale is `unrequested` until its label is opened again.
