# A batch paid a row again once its reference was marked as text, or rounded

- **Found by:** a tester of payroll files (a model).
- **How it showed:** `1001` and `'1001` were both paid, as were `="0042"` and `0042`, and a number of 19 digits and its rounding to 15.
- **Cause:** the only other spelling that a batch looked up was the date behind a serial number.
- **Fix:** a new row is refused if any of `Batch::other_spellings` has a payment, which costs about two more look-ups for each. A number that looks rounded needs an apostrophe. Taking every apostrophe off was rejected: a row that an older version paid as `'1001` would be paid again.
- **Test:** `a_row_is_not_paid_again_when_it_gains_or_loses_a_mark_of_text` and `a_rounded_reference_is_refused_and_a_mark_of_text_makes_no_new_bill`.
- **Left open:** `42` is not refused after `="0042"`, where both the mark and the zeros were lost.
