# An old or missing record of drafts let a validator sign a rival

- **Found by:** testers of amendments (models). It was then written into the manual.
- **How it showed:** with one copy damaged and the other from an old backup, or with both removed, `amendment sign` signed a rival. No alert showed a lost record.
- **Cause:** once a disk's only file was damaged or gone, nothing on that disk said what it had held.
- **Fix:** each disk keeps a spare, `signed-drafts`, outside the folder, and the two are merged. A file that only dated the record would survive just the same faults, and could only refuse where the spare mends. `DraftsLost` alerts. If each disk loses both files or goes back whole, no trace of a signature that was never published is left anywhere, so no fix is possible for that.
- **Test:** `neither_an_old_backup_beside_a_damaged_copy_nor_two_missing_ones…`, and `with_one_copy_damaged_and_the_other_gone…` for the alert.
- **Cost:** one more small file and sync for each signature. A folder of an earlier release gains the spare at its first comparison.
