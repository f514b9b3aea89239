# Receipts stayed behind on a removed archive

**Found by** a tester of the archives (a model), by reading.

**How it showed.** A removed archive acknowledged a receipt that no other ever copied.

**Cause.** The others stopped copying at the amendment, and it went on taking receipts.

**Fix.** They go on reading its imports for as long as they run, tell it nothing, and do not wait for it. Once it knows of its removal, it acknowledges no receipt or release.

**Test.** `a_removed_archive_is_still_copied_and_acknowledges_nothing_once_it_knows`.

**Cost.** Its address is dialled ever more rarely until the next restart. Removing an archive that is down still writes off what only it has.
