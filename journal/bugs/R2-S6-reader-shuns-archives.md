# A reader took a new key for a forgery, and shunned every archive

**Found by** a tester of readers, archives and settlement (a model).

**How it showed.** A validator changed its key while a reader could not fetch amendments. After a later cut the reader stayed at 2 of 12,602 payments.

**Cause.** Any record that failed its check marked its archive as a forger for good, even if only its term was unknown.

**Fix.** Such a record stops questions to that archive about that one log, and only until the term is known. A liar gains nothing by inventing a term. Archives follow each other with the same code.

**Test.** `an_archive_that_gave_records_under_a_key_which_was_not_known_yet_is_asked_again` in `crates/reader/tests`.

**Cost.** None.
