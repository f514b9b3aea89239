# Late payments at a far archive kept a request open, and none went back

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** Twenty payments came late while a till was off, and its archives were 200 ms away. The request never ended, in Rust or in the SDK. At 1.6 s one payment was enough.

**Cause.** A search of an archive had 3 s for all its pages and receipts, and each attempt began again. It also gave up at 4,096 payments.

**Fix.** The 3 s bound only the caller's wait. A search that is cut short stands still, and the next attempt takes it up, so a liar costs no more work than before. It goes page by page with no limit, fetches no receipt
that the request has had, and doubles its patience whenever one answer outlasts that.

**Tests.** `late_payments_at_a_slow_archive_keep_no_request_open`, `a_till_fetches_no_receipt_that_an_earlier_run_has_had`, two in the SDK's `findings.test.ts`, and `wallet/late-payments-hold-a-request`, also with `--sdk` and `--one`.

**Cost.** A search that stands still is kept in memory until its request ends.

**What remains.** Only the receipts outlast a process, so with very slow archives a request needs a till that keeps running, or `request --wait`. A Rust client still gives up on a connection that takes over 2 s to open.
