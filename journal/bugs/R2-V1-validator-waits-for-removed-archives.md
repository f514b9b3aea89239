# A starting validator waited for good for archives that had been removed

- **Found by:** a tester of the core (a model).
- **How it showed:** it was off, with its witness, while two of three archives were replaced. It learned the amendments, and still waited for a majority of the old list.
- **Cause:** `Asking` took the list from the disk, once.
- **Fix:** it begins again whenever the list changes, and answers count only for the list in effect.
- **Test:** `a_validator_that_was_off_does_not_wait_for_archives_that_were_removed_meanwhile`.
