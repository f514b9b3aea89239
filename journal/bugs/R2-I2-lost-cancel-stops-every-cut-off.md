# With one validator down, a contested cancel stopped every cut-off

**Found by** a tester of the archives (a model). It came with the fix for O7.

**How it showed.** A cancel raced its transfer four to two, one of the two stopped, and an archive was restarted. Every archive was ready, yet `settle --until` said to wait until that one was.

**Cause.** A restarted archive says `catching_up` of a payment that an unheard log could decide, lest it take back a verdict. `settle` needs every archive's word on receipts, and got that answer instead.

**Fix.** A question with `before` is only about the receipts that the archive holds, since the statement reads the logs itself and has its own rule for a short one. It now gets a 404 that names no state.
It still gets `catching_up` while another archive, or an unread journal, may have the receipt. Not counting a validator that had voted for the rival would have mended only this one case, and is wrong if it lies.

**Test.** `an_absent_validator_does_not_keep_an_archive_from_saying_that_it_has_no_receipt_for_a_cut_off`.

**Cost.** None.
