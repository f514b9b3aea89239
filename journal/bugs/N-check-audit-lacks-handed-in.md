# An audit lacked an honest payment whose receipt was handed in

Status: fixed

**Found by.** The promise check.

**How it showed.** In `late-readers` of [the check](../testing/check-after-first-fixes.md), two validators lied while two more were paused. A wallet's
payment and a bank's marker got receipts. Every reader confirmed them and the statements counted them, but the audit of the last cut called both pending,
with 8 votes of the 9 needed.

**Cause.** The receipt had a vote that is in no log, and was posted to the archives, as every receipt is. An archive took it as votes, confirmed the payment and closed its bundles,
and readers got the receipt from there. So nobody sent the payment to the honest validators that had missed it, and an audit reads only logs.

**Fix.** An imported receipt stays in the archive's review queue, and its payment is sent like a pending one, until the logs alone have a quorum or every other validator has ruled it out.

The honest validators may be unable to stamp it: they have voted for a rival, or were away for over an hour and have since seen the payer's floor pass it. Readers, archives and `settle` then confirm it
by its receipt. `audit --cut books` now counts the statements' receipts too, so all four give one verdict.

That left a plain `audit` calling such a payment pending for ever, which breaks B2. Like `settle`, an audit with no `--cut` now asks its archives for the receipts of payments that have lacked β votes or fewer for 10 s.
That also covers a vote on the archives' side of a fork. The digest is unchanged, and with `--cut` no archive is asked, so one cut still gives one result.

**Tests.** `an_audit_confirms_by_its_receipt_a_payment_that_the_logs_never_will`, with real processes, which failed before the last part;
`an_audit_with_the_statements_receipts_confirms_just_what_they_settle`;
`a_payment_that_only_a_posted_receipt_confirms_is_sent_until_the_logs_confirm_it`, through restarts and a full queue, which fails without the fix, and
`a_posted_receipt_is_let_go_once_every_other_validator_has_ruled_its_payment_out`. `promises/audit-lacks-handed-in` went from BUG to ok.

**Cost.** One more kind of journal entry, once for each imported receipt, and a byte in each tally. The payments share the archive's 1,000 a second for sending again. An audit asks each archive once about each payment that is stuck so near a quorum. A lying archive can take 50 ms over each.

**What remains.** An audit with a cut's file, or with no archive, says only what the logs say. A payment that only loss notices name is listed as `lost`, and no archive is asked about it, since liars can name millions.
