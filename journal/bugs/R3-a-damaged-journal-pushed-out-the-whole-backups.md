# A bank's damaged journal pushed out the backups that had it whole

- **Found by:** a tester of the storage fixes (a model).
- **How it showed:** One record of the newest file rotted in both copies. Three backups later no stored object had it, and a restored bank answered 503 for its events.
- **Cause:** An older backup counted as superseded if the journal had its last entry. Reading the new one back proved only that the damage had been stored.
- **Fix:** A journal only grows, so an older backup goes only if each of its journal's files is the start of a file in the newest, as stored. Otherwise it moves to `earlier`. Checking records instead would have sent every later backup there too, and refusing to back up would have left unsaved the books, which can then no longer be rebuilt.
- **Test:** `a_backup_stays_if_it_has_a_record_that_has_since_rotted_in_both_copies`.
- **Cost:** Each backup fetches one more file of up to 16 MiB. Up to three backups go to `earlier` needlessly after a repair. The newest backup still has the damage and counts as a success; the alarm is `BankJournalLost`, and the operator puts the file back.
