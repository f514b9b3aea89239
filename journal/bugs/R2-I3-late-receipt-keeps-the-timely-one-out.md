# A late receipt kept the timely one from being copied

**Found by** a tester of the archives (a model).

**How it showed.** One archive took a timely receipt with a liar's hidden vote. While it was down, the others took one with a later hidden vote of that liar, and never copied the first. One new disk then changed a cut-off from 777 to 0.

**Cause.** The bound on a payment's receipts, that each needs a new voter, also applied to copies. So each archive kept its own first.

**Fix.** An earlier receipt from another archive, or from a salvaged journal, needs no new voter. Those are bounded by count instead: archives times validators, for each payment and round. Honest archives together take fewer from clients.

**Test.** `a_timely_receipt_is_copied_by_an_archive_that_has_a_late_one_of_the_same_voters`.

**Cost.** A lying archive and a lying validator together can have that many receipts stored for a payment, and so use up its count. A count for each peer would not help, since honest peers pass on what they were given.
