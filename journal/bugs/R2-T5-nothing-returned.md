# T5. A refunded sale showed nothing returned

Status: fixed

**Found by.** Testers of the till and of the clients (models).

**How it showed.** `returned` was 0 for a refunded sale while the archives were down, at a till with a backlog on an upgraded network, in
the answer to a repeated `PUT`, and in an event that was read within 2 s of the payment.

**Cause.** A sale's `returned` could not be unknown. The survey of the shop's own payments mixed two lines, and stopped early. No search
heeded `caught_up_to` or `horizon`. A young payment was never asked about.

**Fix.** `Sight` says how well pay-backs are known, and only a whole one gives 0. The survey reads one line. A payment counts as young only
for a reader that began before it. The server notes its own refunds.

**Tests.** `with_no_archive_a_till_says_what_it_does_not_know`, `a_till_with_a_backlog_finds_a_refund_below_the_payments_of_format_1`,
`archives_that_lag_or_have_lost_history_do_not_show_that_nothing_went_back` and
`a_reader_that_begins_after_a_quick_refund_is_not_told_that_nothing_went_back`.

**Cost.** `returned` may be null. It always is at a till whose clock is over 2 s fast, unless something is known to have gone back.

**What remains.** A refund that another device made within the last 2 s may be missing.
