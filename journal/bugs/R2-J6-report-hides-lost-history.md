# J6. A shop's report hid that history was lost

Status: fixed

**Found by.** A tester of the till's fixes (a model). Its report was lost, so the case was worked out again from a draft of the fix.

**How it showed.** A till that was off, or is new, cannot get the payments that the archives have lost. `/v1/report` gave its smaller sum as the day's takings.

**Cause.** [Catching up](R2-Y1-report-lacks-what-came-meanwhile.md) read each archive's list to its end, and never asked whether the list was whole.

**Fix.** Only an archive with no `horizon` in or after that day counts towards the majority. If all answer and too few count, the report has their `horizon`, as an archive's own lists do.
A sheet has no place for that, and is refused with `history_lost`. Refusing both would deny a shop for good the payments that its till does have.

**Test.** `a_till_that_catches_up_learns_of_lost_history`.

**Cost.** One more request to each archive for a report.
