# A bank with a new key credited what it had paid back

**Found by** a tester of the upgrade's fixes (a model).

**How it showed.** A bank lost its disks, got a new key, and was upgraded with `--orders`. A payment of 500 that had gone back was in both its payer's balance and its payee's.

**Cause.** Format 1 paid back, and signed its markers, from accounts that are derived from the bank's secret key. `migrate` derived them from the present key, and found nothing.

**Fix.** `migrate` reads a bank's records only with its first key, and says how to name it. A pay-back's reference would not do instead, since any holder can write one.

**Test.** `test_a_bank_with_a_new_key_is_upgraded_only_with_its_first` in `upgrade/test_short_records.py`.

**Cost.** A bank that loses every copy of its first key before its upgrade cannot be upgraded by `migrate`.
