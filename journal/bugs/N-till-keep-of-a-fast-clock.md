# A keep that was signed under a fast clock held its request open

Status: fixed

**Found by.** A tester of the fixes to tills.

**How it showed.** A shop's clock was a day fast once. After it was put right, a paid request stayed open until something else made the wallet sweep (`wallet/keep-of-a-fast-clock`).

**Cause.** The wallet waited for the request's open keep, which validators refused for its date, before it asked what stood in the way of its turn. That question would have had the keep swept.

**Fix.** It asks for its turn first, in Rust and the SDK.

**Tests.** `a_keep_of_a_fast_clock_is_swept_once_the_clock_is_right`, and its twin in the SDK's `state.test.ts`. Both fail without the fix.

**Cost.** None.

**What remains.** Nothing known.
