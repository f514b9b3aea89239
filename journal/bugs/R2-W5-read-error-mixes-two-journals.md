# A passing read error let another journal overwrite the only good copy

**Found by** a tester of the operator's tools (a model). It is what Q1's fix left.

**How it showed.** A bank's mirror was put back from before a restore, and one sector of the good copy gave EIO in that start. The old journal's sector was written over it.

**Cause.** The new bytes were checked against checksums that came with them, and any journal passes that. Had the other journal been longer, the whole file would have been copied over.

**Fix.** `mirrored/kinship.rs` runs before a repair writes anything. Headers are chained, so one that a file has itself proves all before it. If an unreadable sector hides a file's
last headers, nothing can prove them. The repair then goes on only if nothing readable contradicts it and the files are equally long, or if all that is hidden fits a page and both files
are long enough for every noted record, as after a crash. Otherwise a start fails, and the scrubber raises `BankJournalLost`. To refuse always would have let a dead last sector keep a bank down.

**Tests.** In `crates/store/tests/sectors.rs`: `a_read_error_that_hides_a_fork_lets_neither_log_be_written_over_the_other`, which failed without the fix, and
`a_sector_that_a_crash_left_unreadable_in_the_middle_of_an_append_is_mended`, which guards against refusing too much.

**Cost.** A repair reads both files once more. An old backup whose own last sector is dead is refused, and must be emptied.
Two journals that differ only where one cannot be read, and whose lengths fit, are still taken for one, since no readable byte tells them apart.
