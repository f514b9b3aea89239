# `status` and `/ready` called a bank ready that answered 503 for every account

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** `money/status-of-a-restored-bank`: both banks waited for their operators, and `status` showed `ready` and exited with 0.

**Cause.** Readiness ignored an unfinished restore, and `status` asked a bank for an account only if it was not ready.

**Fix.** A bank that waits for its operator is not ready while it has no account. With one it is ready, so that a load balancer still lets its customers through. `status` asks
every bank, and shows such a one as `SERVING, but it was restored`.

**Tests.** `cli: status_says_that_a_restored_bank_waits_for_its_operator_and_whether_it_serves_anyone`.

**Cost.** One more flag in the books.
