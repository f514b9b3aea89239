# A running bank whose mirror lost two files got only one back

Status: fixed

**Found by.** A tester of the fixes to a bank's journal.

**How it showed.** The two oldest files were removed from a running bank's `mirror`. The scrub restored the first. It called the second damaged in both copies, though `orders` had it whole, and left the mirror without it.
When `data` was then lost, the bank could not start.

**Cause.** After each repair the logs are opened again, and the list of files comes from one of them. A file that it lacked at that moment dropped out of the list, and its records were looked for in the file before.

**Fix.** Before the logs are opened again, each folder is given every file that only the other has, by the same code as at a start.

**Tests.** `store: any_number_of_files_that_are_lost_while_the_log_is_open_are_repaired` loses every choice of files from either side, and fails without the fix. The script is `storage/mirror-loses-two-files`.

**Cost.** A repair holds up the bank's orders while it copies all the missing files, and not one.

**What remains.** Nothing that is known.
