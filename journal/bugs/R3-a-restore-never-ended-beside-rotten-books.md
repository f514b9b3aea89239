# A restore never ended beside a rotten piece of the books

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** `bank_restoring` stayed 1, and later backups named the rotten piece.
- **Cause:** The fetcher only logged and tried again.
- **Fix:** A file says whether it could be fetched. Books and statements that cannot are built again, once the journal has arrived whole. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `whichever_part_of_a_backup_is_bad_the_bank_is_restored_and_backs_up_again`.
- **Cost:** The bank answers nobody while it rebuilds its books.
