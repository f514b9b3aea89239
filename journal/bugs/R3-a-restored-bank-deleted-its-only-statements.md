# A restored bank deleted the only index of its statements

- **Found by:** a tester who followed up leads (a model).
- **How it showed:** Its journal had lost a record, and one piece gave read errors during four backups.
- **Cause:** The backup went on without an index that it could not open, and the sweep then removed its pieces.
- **Fix:** The last index is carried over, and the backup counts as failed. An older backup with another index is set aside, and no piece is swept that a folder has yet to fetch. At first a failed backup swept nothing, but backups would then have piled up, one a minute. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `the_only_index_of_the_statements_stays_in_the_backup_while_it_cannot_be_read`.
- **Cost:** Up to three old backups stay in `earlier`.
