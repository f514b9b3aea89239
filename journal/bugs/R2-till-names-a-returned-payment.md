# With no archive, a till names a payment that has gone back

Superseded by [naming a payment](../wallets/naming-a-payment.md).

Status: open, with no possible fix

**Found by.** A model that checked which tests had been eased.

**How it shows.** A sale is paid twice, and the second payment goes back. The till is put back from an older copy, reaches no archive, and is handed the second receipt. It calls the request `paid` by that payment.

**Cause.** The till has the same disk and the same receipt as one whose sale was paid only once, by that payment. That till must say `paid`, since a receipt needs no archive.

**Tried.** Calling no request `paid` until an archive has answered. The pinned test then passed, but `a_sale_does_not_expire_when_a_snapshot_and_one_archive_hide_it` failed, and no shop could sell while cut off.
Asking only about payments from before the process began would stop `wallet accept` in the same way.

**What holds.** The ending is right, and the shop keeps one payment. `returned` is null, and the payment's own disposition is `doubtful`. Once an archive answers, the till names the payment that stayed.

**Tests.** `a_snapshot_with_no_archive_does_not_call_a_returned_payment_the_sale` is expected to fail. `a_snapshot_that_is_handed_a_returned_payment_vouches_for_nothing_and_keeps_the_sale` shows what holds.
