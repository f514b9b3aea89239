# An archive stopped for a full disk after there was room again

Status: fixed

**Found by.** A tester of the core.

**How it showed.** An archive that had started on a full disk stopped with "No space left on device" some seconds after room was made.

**Cause.** A merge of the index failed in the background. The failure was kept, and reported at the next checkpoint, however much later.

**Fix.** A merge that finds the disk full has changed nothing. The next checkpoint starts it again if there is room for it by then, and fails only if there is not. A bank's books and a till's takings use the same index.

**Tests.** `a_merge_that_found_the_disk_full_fails_no_load_once_there_is_room`.
It fails without the fix, with "no storage space".

**Cost.** None.

**What remains.** If it is the small manifest after a merge that finds no room, the next checkpoint still stops the archive. A restart cures it.
