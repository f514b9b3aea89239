# A forker's later votes keep a payment from the validators that missed it

Status: open

**How it showed.** In `local/liars` of [the check](../testing/check-after-second-fixes.md), two validators forked their logs, and two honest ones were then killed for 2 s. An audit of the
archives' logs had 289 payments pending, and one of the validators' own logs had none. The statements were right, since they carry 275 receipts. The judge, which audits a cut's file, said
that a wallet and a till had called two payments confirmed that were not. Both have receipts in a statement.

**Cause.** Read from the records, not from the code. An archive goes on counting a liar's votes after the link in its log has broken. It sees a quorum, so it does not send the payment
to the validators that missed it. But a cut ends at the broken link.

**Fix.** None yet. A convicted validator's vote could be left out when an archive decides whether the logs have a quorum.

**Tests.** `promises/forkers-votes-stop-resending`: 80 of 500 payments stay pending with one forker of six, and none without the fork.

**Cost.** None.

**What remains.** No money is lost. An audit of the statements counts the receipts. A plain audit [now asks the archives for them](N-check-audit-lacks-handed-in.md), which came after
this check and was not tried in it. An audit of a cut's file calls these honest payments pending for ever, and `local/liars` fails.
