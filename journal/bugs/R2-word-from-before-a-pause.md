# An operator's word from before a pause vouched for the time after it

**Found by** a fixer of the validator (a model), by reading.

**How it showed.** `--vouch-for-disks` was run beside a validator that was not waiting. After a pause of it and its witness, it signed without the archives' answers. Snapshots of both that were put back within the hour would have done the same.

**Cause.** The word is a file, which lay there until a wait used it up. A snapshot holds that file too.

**Fix.** A running validator deletes it before it begins to wait.

**Test.** `after_a_pause_the_operators_word_counts_but_not_one_from_before_it`.

**Cost.** Nobody can vouch ahead of a migration.
