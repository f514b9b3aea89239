# An old backup that was copied over an upgraded wallet could not be migrated

**Found by** a tester of upgrades and restores (a model).

**How it showed.** `FORMAT-2` stayed in the folder, so `migrate` found nothing to do, and the wallet was called damaged.

**Cause.** The folder's number was taken for that of every file in it.

**Fix.** `migrate` tells each file of a log by its first record. A wallet keeps the old files and is upgraded again, as any backup is. A till keeps its new takings, and takes in the requests that it lacks.

**Test.** `test_an_old_backup_may_be_copied_over_an_upgraded_wallet_and_till` in `upgrade/test_mishaps.py`.

**Cost.** `migrate` reads an upgraded wallet's whole log.
