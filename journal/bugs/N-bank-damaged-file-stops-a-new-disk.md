# A bank with an old file damaged in both copies did not start once either disk was replaced

Status: fixed

**Found by.** A tester of [the operator's procedures](../testing/operators-skips-and-alerts.md), by reading.

**How it showed.** Such a bank runs on its books. With an empty `mirror` it refused to start, though it needed nothing in that file. So the disks that had done the damage could not be replaced.

**Cause.** Filling a folder repairs each file, and a repair gave up at the first record that neither copy had. It also left other damage in that file unmended.

**Fix.** In any file but the newest, a repair goes on past such a record, and copies it as it is. Reading it still fails, and the alert stays.

**Tests.** Two in `store/tests/mirrored.rs`, one of them with every byte, and `a_bank_with_an_old_file_damaged_in_both_copies_outlives_either_disk_if_it_has_its_books`.

**Cost.** None.

**What remains.** If the books are lost too, the record is nowhere. The bank refuses to start, and needs a backup of that file or a restore.
