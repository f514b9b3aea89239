# A running archive never filled its logs from archives that were only added

- **Found by:** a tester of keys and recovery (a model).
- **How it showed:** a network grew from one archive to three. The first was paused while validators pruned, and then stayed stuck, though the other two had the records.
- **Cause:** its reader gave an added archive only the seat of a removed one.
- **Fix:** the seats grow with the list.
- **Test:** `an_added_archive_is_called_beside_the_first`.
- **Cost:** one more thread each time that the list outgrows the seats, until a restart.
