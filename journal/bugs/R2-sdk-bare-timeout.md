# The SDK's `pay` threw a bare `TimeoutError`

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A signal that timed out early gave an error that did not say whether the bill was paid.

**Cause.** `pay`, `prepare` and `refund` asked the archives before the step whose failures pass through `conclude`.

**Fix.** Those questions are inside that step, and a time-out there is `not_signed` or `unknown`.

**Tests.** "says where its bill stands if it times out before its turn" in `standing.test.ts`.

**What it costs.** Nothing.
