# A bank found too late that it could not upgrade

**Found by** a tester of the operator's tools (a model).

**How it showed.** A bank that went on from its books, with one record damaged in both journals, failed in `migrate` when the network could no longer go back. A run that was killed never showed its digest.

**Cause.** `migrate` read only the journal, no step tried that beforehand, and the digest was not saved.

**Fix.** The books stand in for a journal that is damaged or shorter than they are. `migrate --check` reads all that a bank's upgrade needs from its own machine, in step 1, and a devnet's upgrade begins with it.
The closing is saved beside the orders, so every run prints it, and refuses a folder with another.

**Test.** `test_the_books_stand_in_for_the_journal`, `test_what_would_stop_a_bank_shows_while_the_network_can_go_back` and
`test_a_second_run_shows_the_same_closing_and_replaces_no_orders` in `upgrade/test_mishaps.py`.

**Cost.** The upgrade needs room for a copy of the books too. A closing that contradicts the bank's credits can still show only once it exists.
