# A late vote took a payment out of its cut-off

Its rule for false dates [has been superseded](../readers/false-dates-and-cut-offs.md).

**Found by** a tester of the bank's fixes (a model). M11's fix brought it.

**How it showed.** One validator's clock had leapt, and another was paused over a payment and the cut-off. `settle --until` took the payment. Run again after the second had woken, it left it out.

**Cause.** The command judged the one receipt that an archive gave, and that now had the late vote in place of the leapt one.

**Fix.** A payment with a receipt is also in time if the cut confirms it together with the rest of each log that has leapt. A log has leapt if its very next date is over a payment's lifetime beyond the cut-off.
Counting such a validator as a yes, without reading its log, would have been cheaper. But then a payment that it never voted for would enter an old cut-off once a late vote made it final.

**Test.** `a_late_vote_in_a_receipt_does_not_hide_the_vote_of_a_log_that_has_leapt` in `crates/audit`.

**Cost.** While a log has leapt and a payment is overdue, the votes are counted twice over. Nothing shows when a vote with a false date was really cast, so one that is cast between two runs can still make them differ.
