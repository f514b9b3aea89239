# One dead sector kept a whole file of a bank's journal unmirrored

**Found by** a tester of the operator's tools (a model). Q1's fix caused it.

**How it showed.** The mirror was a backup, and a closed file of the other copy had a dead sector. The mirror kept 687 of that file's 16.8 million bytes, and the rest went with the failing disk.

**Cause.** So as not to write over a record that might read back later, the repair left the short file alone.

**Fix.** It adds the other file's bytes after the short one's end, which writes over nothing.

**Test.** `a_backup_gets_all_of_a_closed_file_but_its_dead_sector` in `crates/store/tests/sectors.rs`. It failed without the fix.

**Cost.** None.
