# A bank that lost its disks during the upgrade was ready with no accounts

**Found by** a tester of upgrades and restores (a model).

**How it showed.** `migrate` found nothing to do. The bank paid its customers' money back, and once the orders were repeated, spent money could be spent again.

**Cause.** Empty folders passed for a bank that had no past, and the bank ignored payments of format 1.

**Fix.** `migrate` refuses a bank with no data, unless `--orders` gives the operator's own openings and deposits. The closing has the payments, so the balances are exact.
A bank that meets a payment of format 1, and has carried out no opening orders, stops.

**Test.** `test_a_bank_that_has_lost_its_disks_is_upgraded_from_its_operators_records` and `test_a_bank_starts_only_with_its_own_opening_orders` in `upgrade/test_mishaps.py`.

**Cost.** A bank that is started on empty folders regardless, with `opening_deposits` in its config, may make those before its feed stops it.
