# T14. A slow till believed archives that lagged

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** With a clock 60 s slow and most archives cut off, a Rust till said `returned` 0, 5 s after a refund was final.

**Cause.** It measured the archives' lag by its own clock. The SDK's uses theirs.

**Fix.** Each list of pay-backs must also be `fresh`, which an archive says only once the validators have told it where their logs end. A taking that was saved
before its reader began, or has waited for it, no longer passes for new by the clock.

**Tests.** `archives_that_are_cut_off_do_not_show_that_nothing_went_back_whatever_the_clock_says`.

**Cost.** Asking what has gone back takes a round trip from each archive to the validators. With no quorum, `returned` is null, and a second payment is judged
some seconds later.
