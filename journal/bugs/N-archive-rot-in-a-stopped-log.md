# Damage in the last record of a stopped log stopped an archive at every start

Status: fixed

**Found by.** A tester of the core, by reading.

**How it showed.** One validator's log had stopped, and a bit of its last record was flipped in the archive's journal. The archive exited with `the journal is damaged` as soon as
another archive answered it, and would at every start.

**Cause.** To find forks, each newest seal that another archive names is compared with the record that is held here, and a failed read stopped the archive. For a stopped log that
is always the same record.

**Fix.** A damaged record is not compared. The scrubber finds it, raises the alarm and mends it, and the next comparison sees it.

**Tests.** `rot_in_the_last_record_of_a_stopped_log_does_not_stop_the_archive`.
It fails without the fix: the archive never catches up.

**Cost.** None.

**What remains.** The writer still stops if it needs a damaged entry, as the operations guide says.
