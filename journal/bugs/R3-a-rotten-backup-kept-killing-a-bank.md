# One bad bit in a backup kept killing the restored bank

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** It was ready, and exited seconds later, at every start.
- **Cause:** The scrubber tried to repair a file that could not be fetched, and took that for a failed disk.
- **Fix:** The scrubber leaves files that have yet to arrive, and counts one that cannot as lost. A bank that cannot go on without it reads the archives. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `a_bad_piece_in_the_middle_of_the_journal…`, and `a_bank_whose_backup_has_neither_books_nor_a_whole_journal…`.
- **Cost:** Events and statements that need the file fail until it is put back or the bank is restored again.
