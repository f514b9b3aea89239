# A `resume` that could not write let a repeat pay again

Status: fixed

**Found by.** A tester of the clients' fixes (a model).

**How it showed.** `pay` with no reference, and then `wallet resume`, both failed to write their output. The repeat of `pay` paid again.

**Cause.** `resume` removed the notes of payments that nobody had been told of, without checking that it had told anyone.

**Fix.** It checks its output first, as `pay` does.

**Test.** `a_command_with_no_reference_that_was_cut_short_after_its_receipt_does_not_pay_again`.

**Cost.** None.
