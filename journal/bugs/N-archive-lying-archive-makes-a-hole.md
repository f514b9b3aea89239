# One lying archive made an honest one skip history that validators still had

Status: fixed

**Found by.** A tester of the fixes to an archive's refill.

**How it showed.** An archive refilled with `skip_lost_history` while the validators were paused for five seconds, and the only other archive said that it held just the end
of each log. Every log got a hole for good, and confirmed sales were missing. Without the option, the liar sent the log of an absent validator to record 2^40, so it was never read again.

**Cause.** [An earlier fix](N-archive-skip-with-a-validator-away.md) skipped a log when every other archive held only a later part. With two archives that is one archive's
word, and nothing bounded it. The heads that made a log count as stuck were not verified either.

**Fix.** That rule is gone. A log is skipped only as far as its own validator says that it has pruned, or within this archive's own damaged journal. Another archive's word can
only shorten a skip. Its heads are verified, and only raise the alarm.

**Tests.** `another_archives_word_only_shortens_a_skip`, `a_head_that_its_validator_did_not_sign_raises_no_alarm` and
`a_log_is_not_skipped_on_another_archives_word_while_its_validator_is_away`. The script is `storage/lying-archive-makes-a-hole`, also with `--no-option`.

**Cost.** The log of a validator that is gone for good is copied past a hole only [once the operator names it](N-archive-skip-with-a-validator-away.md). An archive checks one signature for each head that is ahead of its own.

**What remains.** Nothing. A salvage still gave up a damaged record without its validator's word, which was [fixed later](N-archive-salvage-skips-an-absent-validator.md).
