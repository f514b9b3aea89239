# `amendment sign`, run as root, left files that the validator could not use

Status: fixed

**Found by.** A tester of the operator's tools, by reading.

**How it showed.** A devnet ran as an ordinary user, and root signed the first draft for one validator. That validator could then save no amendment, so `publish` did not count it.
Where root's umask was 077, it logged `Permission denied` again and again at its next start.

**Cause.** The command makes the folder `amendments`, and the file of drafts in it, as whoever runs it.

**Fix.** Root is refused, before anything is written, if the validator's data folder belongs to another user. If there is no such folder, its key file decides.

**Tests.** `root_signs_nothing_in_the_folder_of_a_validator_that_runs_as_another_user` fails without the fix. It tests nothing unless root runs it.

**Cost.** None.

**What remains.** No other command has this check. A node that root starts by hand also leaves root's files.
