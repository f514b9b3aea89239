# A till's mirror that was put back stayed old, and a late mirror dropped pay-backs

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** By reading, and then in two tests. The mirror was put back from a backup, and some time later the till's own folder was lost. A paid
request was then gone, and its label opened anew. And a till that had lost its folder started without its mirror, took a late payment for a gift, and
was given the mirror while it ran. That payment never went back.

**Cause.** The Rust till copied a request to the folder that lacked it only when that request was used, which an ended one never is. A new mirror deleted
the note of finished pay-backs, and the running till wrote it again from memory.

**Fix.** A till compares the two folders as it starts, as the SDK's does, and mends each from the other. The note names the mirror that the till had
when it began to pay back, and counts only beside that one.

**Tests.** `wallet: no_outcome_changes_when_the_mirror_is_put_back_and_later_the_tills_own_folder_is_lost` and
`a_till_that_is_given_its_mirror_while_it_runs_drops_no_pay_back`. Both failed before the fix.

**Cost.** A till with a mirror reads every request as it starts, and does not start while the mirror is not there.

**What remains.** Both cures wait for the till's next start.
