# An unreadable end of a bank's journal was mended from another journal

- **Found by:** a reader of the journal (a model).
- **How it showed:** By reading: two forks of the same length, and a read error just where they part.
- **Cause:** With no byte left to compare, equal lengths counted as proof.
- **Fix:** Each run gives both folders an empty file with a new random name. Folders with none in common get no such mending.
- **Test:** `a_read_error_at_the_end_is_mended_only_from_a_copy_that_was_written_in_the_same_run`.
- **Cost:** Four more syncs at a start.
