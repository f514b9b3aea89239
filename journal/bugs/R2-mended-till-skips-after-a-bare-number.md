# A mended till skipped a payment after a bare number

Superseded: no till takes a bare number any more, but for 0. An old copy that had caught up in another order passed the check below, and a
mark catches both. The note that takings had been renumbered is deleted. A caller that saved only a number reads from 0 once, and takes the mark of its last taking.

Status: fixed

**Found by.** A tester of the clients' fixes (a model).

**How it showed.** One of five takings rotted, and `wallet accept` made them again. `wallet watch --start 3` then missed one payment and repeated another, with exit 0.

**Cause.** A bare number was refused only by the start that would mend. Nothing recorded that the numbers had changed.

**Fix.** The new takings get a file that says so, before they take the old ones' place. Every reader of such takings must start from 0 or from a mark.

**Test.** `damaged_takings_are_made_again_and_keep_the_receipts_that_no_archive_has`.

**Cost.** A mended till refuses bare numbers for good, since it cannot tell an old one from a new one.
