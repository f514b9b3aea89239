# A salvage let the old archive in again

**Found by** a tester of the upgrade's fixes (a model).

**How it showed.** After an upgraded archive was salvaged, the program of format 1 took its journal for damaged, and replaced it.

**Cause.** The file that stops that program left with the damaged journal.

**Fix.** A salvage gives the new journal that file, if the damaged one has it.

**Test.** `test_nor_one_that_has_been_salvaged_since` in `upgrade/test_mishaps.py`.

**Cost.** An archive that refills an empty folder still has no such file. Giving it to every journal would shut out the first release of format 2 as well.
