# A bank that had crashed could not start without an archive

**Found by** a reader of the manual (a model).

**How it showed.** Its treasury's last payment was confirmed, but not yet journaled. With every archive down, the next process never started.

**Cause.** Only an archive could say what had taken that point.

**Fix.** Each run of the treasury is saved in `data/last-run` before it is sent. A process that has not started after 3 s sends it again, and validators repeat their votes. The file has a keyed hash, since what it holds gets signed.

**Test.** `a_bank_that_crashed_before_it_journaled_a_receipt_of_its_own_starts_with_no_archive` in `crates/bank`.

**Cost.** One more durable write for each run of orders. A crash while the treasury was cancelling a failed run may still need an archive.

**What no fix can reach.** With no quorum a bank cannot tell its disks from an old copy that lacks a freeze or a new key, so it must not answer. No payment can be confirmed then either.
