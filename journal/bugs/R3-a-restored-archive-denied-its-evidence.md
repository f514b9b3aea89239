# An archive on a backup was ready, and denied evidence that it had listed

- **Found by:** a tester who followed up leads (a model).
- **How it showed:** The only other holder was down, and the archive answered 200 with an empty list.
- **Cause:** It counted itself towards the majority that excuses a dead archive.
- **Fix:** A journal that is a copy is known by its file `origin`, and refills like an empty one. A snapshot of the whole disk still passes for a restart. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `an_archive_on_a_backup_waits_for_a_dead_one_that_it_would_excuse_after_a_restart`.
- **Cost:** An archive that is moved to another disk beside a dead one is not ready until that returns or is removed.
