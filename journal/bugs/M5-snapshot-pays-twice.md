# M5. A wallet on a snapshot paid a bill twice

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A disk was rolled back while the archives were out of reach. The wallet signed a new bill, which took the rent's range,
and then the rent above it.

**Cause.** After 750 ms without an answer it went on signing, so a time-out decided where money went.

**Fix.** A bill waits for the votes of the payments below it. The question to the archives and its timers are deleted. See [the wallet's
turn](../wallets/taken-points.md). A busy process that was cloned with its memory could still pay twice, until [bursts were closed to bills](N-wallet-same-instant.md).

**Tests.** `no_run_of_copies_and_late_payments_pays_a_bill_twice`,
`no_bill_passes_the_first_payment_of_a_wallet_that_has_gone_back_in_time`, and the SDK's "signs no further bill while its first payment has
no votes and no honest archive answers". `wallet/snapshot-pays-again` and `promises/snapshot-pays-twice` showed the bug, and now pass.

**Cost.** A wallet cannot queue payments while it is offline, and a payment that validators refuse holds up later bills until it is
cancelled.

**What remains.** A snapshot that reaches no honest, current archive
shows an old balance until it signs.
