# One unreadable sector stopped a node that had a sound second copy

- **Found by:** a tester of disks (a model), for validators and witnesses (U7). The journal already admitted it for a bank's mirror (KC17).
- **How it showed:** a read gave `EIO`, and the node stopped, at every start.
- **Cause:** only a wrong checksum counted as damage. A failed read counted as a failed disk.
- **Fix:** `File::read_at` reports lost bytes as `InvalidData`, and every read of a log goes through `read_past_damage`. An index already took that kind for damage.
  A mirrored log writes whole pages from its other copy, since a disk takes a sector back only if all of it is written.
- **The trap:** a lost sector at a log's end looks like a torn write, and a failed read may succeed later. So a segment remembers where reads failed. A log with one copy then refuses to open, unchanged.
  One with two drops that end, but owes it, so that it cannot pass for whole by itself. If over 16 KiB of the end cannot be read, the disk has failed, and nothing is dropped.
- **Rejected:** zeros for lost sectors in `RealDisk` itself. That is less code, but one passing error would have cut a wallet's log short.
- **Tests:** `store/tests/sectors.rs`, and `either_copy_starts_and_is_mended_whichever_of_its_sectors_cannot_be_read`.
- **Cost:** none without damage. A mirrored log still stops if a sector of its newest file cannot be read even after it was written again.
