# KL9. A till's open requests were on one disk

Status: fixed, as far as a fix is possible

**Found by.** A model that listed what the project's own documents admit.

**How it showed.** A till that lost its orders forgot what it had given up, and reopened what was paid.

**Cause.** Those facts were only in the orders.

**Fix.** No money depends on that disk now. [Giving up](R2-T4-giving-up-is-local.md) is in the log, and [a paid sale says so](R2-T6-paid-sale-reopens.md). A lost request
can still be paid, and a wrong amount for it goes back. The guide had said otherwise.

**Tests.** Those two entries', and `a_wrong_amount_goes_back_though_the_till_has_forgotten_its_request`.

**What remains.** Opening an unpaid label again gives a new code, unless `--expires-at` is repeated. A reference of format 1 has no expiry, and its nonce
covers the amount. So a wrong payment for a lost request of that format stays until it is refunded, and a late one is [the sale](R2-U4-restored-till-and-format-1.md).
Neither has a fix. The network never sees a request, so its dates and its price were only on the disk that is lost.
