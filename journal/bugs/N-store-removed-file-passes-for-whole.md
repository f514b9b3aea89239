# A file that was removed while it was open passed every scrub

Status: fixed

**Found by.** A tester of the operator's tools, by reading.

**How it showed.** A second tester then emptied a running witness's folder. It acknowledged 300 more payments and stayed ready, and the key was lost with the other disk.
A validator, witness or archive read such a file through its open handle and found it whole, though it would be gone at the next restart.

**Cause.** Scrubbers read records, and never looked at the folder.

**Fix.** A validator or witness checks at each step of its scrubber that its open files still have their names. If not it stops and names the file, and its next start takes the records from the other copy.
An archive closes such files as each round begins, so they raise its alarm.

**Tests.** `validator: a_file_that_is_removed_while_it_is_open_does_not_pass_for_whole` and `archive: a_file_that_is_removed_while_it_is_open_raises_the_alarm`.
The script is `storage/witness-folder-replaced-while-running`.

**Cost.** A validator or witness opens up to 17 files twice a second.

**What remains.** By reading, the check goes by name, so another file that is renamed over an open one passes it.
