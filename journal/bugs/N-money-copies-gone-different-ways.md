# A bank refuses to start, and no procedure says what to do

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** In two of the first three runs of `money/randomised`, a bank lost both disks and was restored. Later one disk was put back from a
snapshot older than that. It stopped with `the two copies have gone different ways`, which no document mentioned.

**Cause.** The copies are of two histories, so refusing is right.

**Fix.** [A row](../../docs/recovery.md#a-lost-disk) for it: empty the folder that was put back.

**Tests.** `money/randomised` follows that row, and `money/recovery` brings the case about.

**Cost.** None.
