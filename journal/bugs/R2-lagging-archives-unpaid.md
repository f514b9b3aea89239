# Archives that lag by under 10 s let a paid bill be called unpaid

Status: fixed

**Found by.** A tester of the wallet's fixes (a model).

**How it showed.** With the archives cut off for 5 s, a second device said `expired` of a request that had been paid. The SDK's `wallet.returned` could say 0 in the same way, and also ignored a `horizon`.

**Cause.** An archive admits to being behind only after 10 s, and nothing in a younger answer showed whether it was from before the question.

**Fix.** A list can be asked for `fresh`, and wallets count no other before they call a bill unpaid, a balance checked, or a payment not paid back. See [the design](../archives/fresh-lists.md).

**Tests.** `no_fresh_list_lacks_a_payment_that_had_a_receipt` in `crates/archive/tests`, the last case in `crates/wallet/tests/liars/skips.rs`, and "takes no absence from an archive that lags" in the SDK.

**What it costs.** A refusal or a balance takes one more connection from each archive to the validators. No payment that succeeds waits for it. Until most archives run this release, a new wallet's refusals are `unknown`.
