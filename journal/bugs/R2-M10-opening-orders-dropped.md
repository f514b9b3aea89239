# An upgraded bank was ready with no accounts

**Found by** a tester of the operator's tools (a model).

**How it showed.** `member init --overwrite`, run before the bank's first start, removed `opening_orders`. The bank was ready, knew no account, and paid back what its customers were sent.

**Cause.** Only the config file knew that orders were owed.

**Fix.** `migrate` leaves the orders' hash in `data` and in `mirror`, and until they are carried out the bank stops without that very file. Kept data of format 1, or a payment of format 1 in its feed,
also stops a bank that has carried out no orders. `member init` keeps `opening_orders` and `index`. `migrate` never replaces a file of orders with another. This completes the fix of M1.

**Test.** `test_a_bank_starts_only_with_its_own_opening_orders` and `test_a_second_run_shows_the_same_closing_and_replaces_no_orders` in `upgrade/test_mishaps.py`.
`init_keeps_a_member_s_first_keys_and_its_bank_s_opening_orders` in `crates/cli/tests/end_to_end`.

**Cost.** The orders cannot be edited before the first start. An upgraded bank that is restored on empty disks stops until it is given the file.
