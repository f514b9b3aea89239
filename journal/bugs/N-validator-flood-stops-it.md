# A flood of connections could stop a validator with few descriptors

Status: fixed

**Found by.** A tester of [the check for removed files](N-store-removed-file-passes-for-whole.md), which caused it.

**How it showed.** With a hard limit of 1,024 open files, a flood stopped a validator in one run of four. With 256 it did in one of two.

**Cause.** The check opens files twice a second, and took "Too many open files" for a failed disk.

**Fix.** It fails only if a file is not there or its folder was replaced. A second tester then stopped a validator as it read an old file, which was possible before that check too.
So every store now waits up to 10 s for a descriptor.

**Tests.** `store: a_lack_of_descriptors_does_not_pass_for_a_removed_file` and `a_passing_lack_of_descriptors_is_no_failure_of_the_disk`; `storage/flood-stops-a-validator` and `storage/flood-stops-a-validator-with-many-files`.

**Cost.** None.

**What remains.** By reading, a node that gets no descriptor for 10 s still stops. Keep the limit of 65,536 that the systemd unit sets.
