# A11. `status` said that wallets could not pay while they could

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With the archives down for 15 s, it exited with 1 for want of a bank, while a new wallet got an allowance and paid.

**Cause.** It took a bank's `/ready` for whether the bank gives allowances. A bank whose credits have stopped is not ready, and goes on
serving.

**Fix.** A bank that is not ready is asked about an account, as a wallet would ask. If it answers, its row says `SERVING, but` and the
reason, and it counts.

**Tests.** `status::status_fails_without_any_gateway_or_any_bank_and_not_for_less`. `known/status-says-cannot-pay` showed the bug, and now
passes.

**Found in review.** Any refusal but `catching_up` counted as an answer, so a bank that was stopping on a failed disk was called serving. Now only `unknown_account` does.
`status::a_bank_that_refuses_every_question_is_not_called_serving` failed before.

**Cost.** None.
