# A crash while takings were mended left an empty till

Status: fixed

**Found by.** A fixer of the till (a model), by reading.

**How it showed.** After a crash between the two renames, the till began again with no takings. It lost the receipts that no archive had, and took a bare number that now meant another payment.

**Cause.** Nothing looked for mended takings that had yet to be moved.

**Fix.** Each start finishes that move. The damaged folder goes only once the new one is whole.

**Tests.** `a_crash_between_the_moves_of_mended_takings_loses_no_receipt`.

**Cost.** None.
