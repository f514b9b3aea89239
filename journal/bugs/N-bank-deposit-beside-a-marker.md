# A payment could be both made good by a deposit and paid back

Status: fixed

**Found by.** A tester of wallets and tills, from reading.

**How it showed.** A restored bank knew a marker that would send a payment back, but not its fate. It took a deposit under that payment's id. The marker was then shown to be confirmed, so the money counted twice.

**Cause.** Such a deposit was refused only once the marker was known to be confirmed.

**Fix.** It is refused while the marker is undecided too, with 409 `deposit_conflict` and `retry: later`, whether or not the bank has heard of the payment. That is checked again when the order takes effect.

**Tests.** `a_deposit_under_a_payments_id_waits_while_a_marker_may_send_that_back`.
It fails when an undecided marker refuses no deposit.

**Cost.** The deposit waits for the marker's fate, as the payment itself does. If every archive has lost that, it waits for ever.

**What remains.** After a skip, the bank cannot know of lost markers. The operator must leave out the payments that went back, as before.
