# A restored bank deleted the only index of its statements

- **Found by:** a tester who followed up leads (a model).
- **How it showed:** Its journal had lost a record, and one piece gave read errors during four backups.
- **Cause:** The backup went on without an index that it could not open, and the sweep then removed its pieces.
- **Fix:** The last index is carried over, the backup counts as failed, and a failed backup sweeps nothing. Nor is a piece swept that a folder has yet to fetch. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `the_only_index_of_the_statements_stays_in_the_backup_while_it_cannot_be_read`.
- **Cost:** Old backups pile up while backups fail.
