# `wallet accept` said that a payment had not paid the request that it then paid

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A timely receipt was handed over while the shop's bank was being restarted. `accept` printed `"pays_request": false`, and the request then ended as paid by that payment.

**Cause.** The command printed an undecided payment as it printed a late one.

**Fix.** It came with the fix of [M8](M8-restored-till-changes-outcome.md). For an undecided payment `pays_request` is null, `disposition` says so, and the text says that the request has not ended.
The SDK's `accept` gives no disposition, and its takings always told the two apart.

**Tests.** `a_till_with_no_archive_says_so_and_is_paid_by_a_receipt` in the command line's tests, and `wallet/accept-denies-a-sale`.

**Cost.** None.

**What remains.** Nothing.
