# An archive on a backup from before the upgrade denied its evidence

- **Found by:** a tester of the storage fixes (a model).
- **How it showed:** It was ready beside a dead archive, and answered 200 with an empty list.
- **Cause:** A journal with no file `origin` was taken for an original, and no earlier release wrote that file.
- **Fix:** Such a journal may be a copy, and is treated as one. Files' times could tell some copies from an original, but not those that `cp -r` makes.
- **Test:** `an_archive_on_an_earlier_releases_backup_waits_for_a_dead_one_too`.
- **Cost:** Once, at the upgrade, an archive does not count itself. Of three, one that is upgraded beside a dead one is not ready until that returns or is removed.
