# The SDK's balance left out what had just been swept

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** The test "stays paid, with a mirror, when a backup is put back as new files after the expiry" failed once in CI. Its output was lost, and 42 more runs
passed. Reading it found two ways to fail. One was the test's own race against a request's life of 8 s. The other was this wrong answer.

**Cause.** `balance` waited for the bank's release only if it had to begin the sweep itself. In that test the till's pay-back begins it. A call that came after the sweep's
votes and before its release returned what was left to spend, which can be nothing.

**Fix.** It also waits while the bank has yet to give back what was cancelled. The Rust wallet reports that amount as `returning`.

**Tests.** "gives no balance that lacks what another call has swept, however late the bank gives that back" got 0 for 990 before.

**Cost.** After a cancel, `balance` waits for the bank.
