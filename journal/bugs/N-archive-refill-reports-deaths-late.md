# A refilled archive ended its feed of exceptions without deaths that it had reported

Status: fixed

**Found by.** A tester of the core, by reading.

**How it showed.** An archive turned ready on a new disk, and a bank's exceptions ended with no `horizon` and without a dead payment's votes. They came a moment later. If they needed the log of a validator that was down, they came only when it was back.

**Cause.** A death is reported by a review, and readiness did not wait for those. One can be due as much as 50 s later. Also, a horizon was raised only for a payment that could be confirmed, and only at its payee's bank, while a death goes to the payer's.

**Fix.** Every open bundle is reviewed just before the archive turns ready. That alone left the deaths that need a late log or a long search. So every bank's exceptions now have a `horizon` until every log is level, and each
payment that is open by then has been reviewed to the end. Nothing narrower is true: a dead payment's only vote may be in the missing log, and then nothing shows whose it is. Another archive's copy of that log proves nothing either, since it may end sooner than the lost one did.

Nothing waits for that horizon. A bank's readiness depends only on the horizon of its credits, and wallets, in Rust and in the SDK, only say that the balance may be too low. To spare them even that, a bank that has read a feed of exceptions
to an end with no horizon since it started passes on no later horizon of that feed. It has all that the archive had given it.

**Tests.** `exceptions_have_a_horizon_until_a_death_that_only_a_late_log_shows_is_reported` and `exceptions_have_a_horizon_until_deaths_that_need_long_searches_are_reported` hold a log back until the archive is ready.
Also `a_refilled_archive_has_reported_every_death_by_the_time_it_is_ready`, and `bank: a_bank_that_has_read_a_whole_feed_of_exceptions_passes_on_no_later_horizon_of_that_feed`. The script is `storage/exceptions-lack-a-death`, also with `--lone`.

**Cost.** Readiness waits for one review of each open bundle. That was not timed. With a validator down, an archive is ready no sooner than 3 s after its start.
If an archive and then a bank both start while one validator is down or withholds its log, that bank's wallets warn of a low balance until the log is read. If the validator never returns, they go on doing so.

**What remains.** A validator that forks can show a refilling archive a log without a vote that it showed before. If a death needed that vote, it is not reported again, and no horizon says so.
No rule at that archive can cover this: what it reads is just what it would read if nobody had lied, so it would have to show a horizon for ever.
That was wrong, and it is [fixed too](../endings/forks-and-floods.md).
