# An archive ignored SIGTERM while it rebuilt its index or salvaged a journal

Status: fixed

**Found by.** A tester of the core, by reading.

**How it showed.** An archive that was searching a large damaged journal was told to stop, and went on.

**Cause.** The start waited for the thread that opens the data folder, whatever happened meanwhile.

**Fix.** A stop ends that wait, and the process exits. A replay and a salvage were already safe against a kill at any moment.

**Tests.** `an_archive_stops_when_it_is_told_to_while_it_reads_its_disk_at_the_start`.
It fails without the fix: the archive does not stop.

**Cost.** The next start repeats the work since the last checkpoint, or the pass over the damaged journal.

**What remains.** Nothing known.
