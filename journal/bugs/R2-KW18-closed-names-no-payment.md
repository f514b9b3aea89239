# KW18. The SDK's `closed` names no payment, and an aborted `pay` sends a prepared one

Status: fixed

**Found by.** A model that read the project's own journal.

**How it showed.** Closing a wallet during `pay` threw `closed` with no id and `retry: false`, though the payment was live. A signal that ended while `pay` waited for the journal did not keep a prepared payment from being sent.

**Cause.** All callers got one error, and `pay` had its own copy of the step that sends a prepared payment.

**Fix.** A call that follows a payment throws `Closed`, with its id. `pay` and `fate` share that step.

**Tests.** Two in `sdk/typescript/test/standing.test.ts`.

**What it costs.** Nothing.
