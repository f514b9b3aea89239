# After a lost disk, an archive called a dead payment unknown

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** One validator voted for a payment, and five for its rival. The archive called it dead. That validator went away, the archive's disk
was replaced, and no other archive was up. Asked by id, the archive was ready and answered 404 `unknown_payment`.

**Cause.** The payment's bytes are in one log only. An id says nothing of its payer or its range, so the archive cannot tell this id from one that never existed.

**Fix.** While some log is not level and some other archive has not been copied, an id that the archive has not seen is answered `catching_up`. Once the others
are copied it has all of that log that anybody but its validator has, and it answers 404, since that validator may never come back. That 404 names the logs that it lacks
(`unheard`), and has a `horizon` that covers every payment stamped before the start. The `endorsement` route, which said 404 even before the archive was ready, follows the same rule.

**Tests.** `a_dead_payment_that_only_a_missing_log_shows_is_not_called_unknown`, unchanged, `with_a_validator_out_an_unseen_id_is_answered_once_the_other_archive_is_copied`
and `the_only_archive_says_which_logs_may_hide_an_id_that_it_has_not_seen`. All three fail without the fix.

**Cost.** An archive that starts while a validator and another archive are both away answers 503 for unseen ids until either is back, or that archive is taken out of the
network file. A client that needs every archive's denial could not have had it then anyway.

**What remains.** If no archive has that log, the answer is the 404 with a horizon, and no better one exists while the validator is away. The payer's outgoing list
lacks such a payment meanwhile, with no horizon: one there would stop every wallet's restore whenever a validator is out, for a payment that moves no money.
