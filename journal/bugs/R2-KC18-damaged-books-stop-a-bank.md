# Damaged books kept a bank down

**Found by** a reader of the manual (a model).

**How it showed.** The bank stopped until its operator moved `books` aside, though its journal had everything.

**Cause.** Damage was a fatal error.

**Fix.** Whether it is found at the start or later, the bank moves the folder to `books-damaged`, and begins again in the same process. An unreadable sector is damage too. Another bank's books are still refused, since a wrong disk is mounted.

**Tests.** `a_running_bank_rebuilds_its_books_as_often_as_they_are_damaged`, and the two other tests of rebuilding in `crates/bank/tests/service`.

**Cost.** The bank answers nobody meanwhile, and needs room for both folders.
