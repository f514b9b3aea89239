# A batch paid a row again once its reference was marked as text, or rounded

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

- **Found by:** a tester of payroll files (a model).
- **How it showed:** `1001` and `'1001` were both paid, as were `="0042"` and `0042`, and a number of 19 digits and its rounding to 15.
- **Cause:** the only other spelling that a batch looked up was the date behind a serial number.
- **Fix:** a new row is refused if any of `Batch::other_spellings` has a payment. Those cover curly apostrophes, and a formula with up to 27 digits, so `42` is refused after `="0042"`. A number that seems to have lost four digits or more needs an apostrophe. That was first asked for fewer too, and refused one sound 16-digit number in ten. Their other endings are looked up instead (`a_long_number_that_ends_in_zero_is_refused_only_if_it_has_lost_a_digit`), whether they were cut off or rounded. Taking every apostrophe off was rejected: a row that an older version paid as `'1001` would be paid again.
- **Test:** `a_row_is_not_paid_again_when_it_gains_or_loses_a_mark_of_text` and `a_rounded_reference_is_refused_and_a_mark_of_text_makes_no_new_bill`.
- **Cost:** two more look-ups for each new row, and up to 30 for a number. Checking 200,000 new six-digit references took 8.2, 7.1 and 7.6 s, and as many with a word 2.4, 3.7 and 3.5 s, run alternately. That was a development build with a nearly empty wallet, on two cores of a busy machine.
