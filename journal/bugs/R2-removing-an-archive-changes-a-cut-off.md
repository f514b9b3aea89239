# Removing an archive that was down changed a cut-off

**Found by** a fixer of the archives (a model), by reading. It was then shown on the real programs.

**How it showed.** One archive took a receipt with a liar's hidden vote while the others were down, and a bank settled 777 by it. That archive died and was removed. The next bank settled 0 for the same cut-off.

**Cause.** A statement could rest on a receipt that only one archive had.

**Fix.** `settle --until` hands each timely receipt that it was given to every archive, and writes no statement until a majority has saved it. In that story the first bank is now refused. With a second archive up, both settle 777.

**Rejected.** Refusing to remove an archive that is down, since that is the way on when one has died. Needing every archive, since one dead one would then stop cut-offs that a receipt has already decided.

**Test.** `removing_the_archive_that_gave_a_timely_receipt_changes_no_cut_off`.

**Cost.** Such a cut-off needs a majority of the archives, and one that hangs delays it by 10 s. Losing a majority at once can still lose the receipt, as it can lose history.
