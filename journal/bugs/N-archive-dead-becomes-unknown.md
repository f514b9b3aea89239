# After a lost disk, an archive calls a dead payment unknown

Status: open

**How it showed.** One validator voted for a payment, and five for its rival. The archive called it dead. That validator went away, the archive's disk
was replaced, and no other archive was up. Asked by id, the archive was ready and answered 404 `unknown_payment`.

**Cause.** The payment's bytes are in one log only. An id says nothing of its payer or its range, so the archive cannot tell this id from one that never existed.

**Fix.** None. It could answer `catching_up` for every id that it has not seen, until every log is level. Then one validator that is down or lying would stop
that answer for good at every archive that restarts, which is worse: the 404 says "so far" and "retry later", and a dead payment moves no money.
`lookup` by the payment's bytes needs only the rival's votes, and the id is known again once that validator or another archive is reached.

**Tests.** `a_dead_payment_that_only_a_missing_log_shows_is_not_called_unknown`, which is expected to fail.

**Cost.** None.
