# A forker's later votes keep a payment from the validators that missed it

Status: fixed

**Found by.** The promise check.

**How it showed.** In `local/liars` of [the check](../testing/check-after-second-fixes.md), two validators forked their logs, and two honest ones were then killed for 2 s. An audit of the
archives' logs had 289 payments pending, and one of the validators' own logs had none. The statements were right, since they carry 275 receipts. The judge, which audits a cut's file, said
that a wallet and a till had called two payments confirmed that were not. Both have receipts in a statement.

**Cause.** An archive goes on counting a liar's votes after the link in its log has broken. It sees a quorum, so it does not send the payment
to the validators that missed it. But a cut ends at the broken link.

**Fix.** Once an archive has evidence of a fork or a broken link, each payment that it announces *awaits the logs*, as a posted receipt already did. It is let go when it has a quorum in
the logs of the other validators, which nearly always takes only the next stamps on its bundle. Until then it is sent to those that have neither voted nor ruled it out. The forker's vote still counts
towards every answer, so nothing is confirmed later than before. These payments are sent after all that are pending, and are looked up only while there is room to send them.
Evidence is now journaled before the records that come with it, so no crash leaves a broken link without it.

**Tests.** `a_payment_whose_quorum_needs_a_forker_is_sent_until_the_other_logs_confirm_it`, through restarts and a full queue, and
`payments_that_need_a_forker_hold_up_no_pending_one_and_all_get_their_turn`. Both fail without the fix. `promises/forkers-votes-stop-resending` went from 80 of 500 payments pending to none.
`local/liars` then had nothing wrong or stuck in two runs. Both had late payments, on a machine with a load average of 143 or more on 32 cores, so they show nothing about times.

**Cost.** The formats of a tally and of one kind of journal entry have changed. With no forker there is no more work. With one, a bundle stays in the review queue until it has a quorum without it,
and a bundle with a split payment gets one more review and one more entry. That was not measured at the peak.

**What remains.** The payments share the archive's 1,000 a second for sending again, so a long outage beside a forker is made up for slowly. If the honest validators can no longer stamp one,
[only its receipt confirms it](N-check-audit-lacks-handed-in.md). The same goes for a payment that was announced before the archive learnt of the fork, for an auditor who holds the other branch.
