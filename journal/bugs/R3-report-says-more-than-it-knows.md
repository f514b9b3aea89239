# A shop's report passed for whole when it was not

**Found by** testers of the manual and of other systems' troubles (models).

**How it showed.** A payment that was signed before midnight and confirmed after it was in neither day's report. A terminal reported that nothing had been refunded. The sheet had the bank's withdrawals and not its deposits.

**Cause.** Nothing said that a day stays open for a payment's lifetime. A terminal summed an empty list. A till hears of no deposit, and a wallet lists its whole line.

**Fix.** The report has `is_final`, and a `horizon` while a day that is over can change. A terminal gives null for what it does not know. A sheet is refused in both cases. Withdrawals are left to the bank's statement, with the deposits.

**Test.** `a_day_is_final_only_once_the_archives_have_passed_its_last_deadline`, `a_report_has_no_withdrawal_and_says_whether_it_is_final`, and `a_terminal_gives_no_report_that_may_lack_what_came_while_it_was_off`.

**Cost.** Yesterday's sheet is not given for an hour, and a terminal gives none.
