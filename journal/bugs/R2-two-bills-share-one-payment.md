# Two SDK bills with no reference shared one payment

Status: fixed

**Found by.** A tester of the wallet's fixes (a model).

**How it showed.** `resume` timed out while a `pay` still waited. The next equal bill got that payment's receipt, and the payee was paid once.

**Cause.** Any waiter that leaves marks a payment as abandoned. Only a call that had taken a payment over kept others from it, and not the call that signed it.

**Fix.** A payment belongs to its call from the moment it is signed.

**Tests.** "leaves a payment to the call that still waits…" in `sdk/typescript/test/standing.test.ts`.
