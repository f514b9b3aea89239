# Upgraded books never learnt from a record that a passing read error had hidden

**Found by** a model, by reading.

**How it showed.** In a test only. Books of an older release get some new rows from the journal, once. If a record read back from neither copy in that start, its rows were never added,
so the bank would have taken a deposit whose name looks like an old one's.

**Cause.** `add_newer_rows` passed over the record, and marked itself done.

**Fix.** The books note which entries were passed over, and each start tries those again. Books that `3a10d131` has already marked have no such note.

**Test.** `books_of_an_older_release_learn_later_from_a_record_that_did_not_read_back` in `crates/bank/src/disk/tests.rs`.

**Cost.** One read for each lost record, at each start.
