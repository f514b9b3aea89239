# A validator's or witness's lost oldest file passed for a pruned one

Status: fixed

**Found by.** Two testers, of the core and of the operator's tools, each alone.

**How it showed.** A stopped witness lost the oldest file of its log. Both nodes were ready, and nothing was logged. Once the validator's disk was replaced it never started again. If it was put back from a backup that had the file,
the resync deleted that only copy. A validator that lost the file told the archives that those records were pruned, though its witness had them.

**Cause.** A log started at whichever file was the oldest. Nothing recorded how far pruning had gone, so only the loss of a later file was damage.

**Fix.** Each copy keeps a mark of where it starts, which rises before a file is pruned. If the oldest file begins above the mark, the records between read as damaged, and are taken from the other copy like any others.
At first a disk with no room for the mark could not be pruned, as a tester saw by reading. It is now marked afterwards, once the pruned file is closed: another tester showed on a real disk that
removing it was not enough (`storage/prune-with-no-inode-left`).

**Tests.** `store: lost_oldest_files_read_as_damaged_and_not_as_pruned`. `a_disk_with_no_room_for_a_name_is_still_pruned` guards the full disk. The store's test of crashes now runs with the mark too. The scripts are `storage/oldest-file-is-lost` and `storage/oldest-file-passes-for-pruned`.

**Cost.** One more empty file, `*.start`, in each folder, and one more sync for each file that is pruned.

**What remains.** A folder that loses the mark, or a backup that was copied across a pruning, takes pruned records for damaged ones until it next prunes. That errs on the safe side.
