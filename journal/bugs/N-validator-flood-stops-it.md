# A flood of connections could stop a validator with few descriptors

Status: fixed

**Found by.** A tester of [the check for removed files](N-store-removed-file-passes-for-whole.md), which caused it.

**How it showed.** With a hard limit of 1,024 open files, a flood stopped a validator in one run of four. With 256 it did in one of two.

**Cause.** The check opens files twice a second, and took "Too many open files" for a failed disk.

**Fix.** It fails only if a file is not there or its folder was replaced.

**Tests.** `store: a_lack_of_descriptors_does_not_pass_for_a_removed_file` and `storage/flood-stops-a-validator`.

**Cost.** None.

**What remains.** By reading, a validator that has no descriptor at the moment when it begins or prunes a file still stops. Keep the limit of 65,536 that the systemd unit sets.
