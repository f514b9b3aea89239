# The old programs wrote into an upgraded till and archive

**Found by** a tester of upgrades and restores (a model).

**How it showed.** The old `request` acknowledged a request that the new till ignored. The old archive took an upgraded journal for damaged, and replaced it.

**Cause.** Format 1 knows no folder's number.

**Fix.** `migrate` leaves something that each old program fails on before it writes: a folder where the till's note `mirror` was, and an empty journal file whose name is in capitals.
Run again on a till, it takes in any request that the old program has left there.

**Test.** `test_a_request_that_the_old_program_left_in_an_upgraded_till_is_taken_in` and `test_the_old_program_cannot_open_an_upgraded_journal` in `upgrade/test_mishaps.py`.
CI has no old programs, so those check the obstacles. The tester's scripts, which run the old programs, passed.

**Cost.** The first release of format 2 reads names as format 1 did, so it cannot open an archive that this one has upgraded. An archive that it upgraded itself has no such file.
