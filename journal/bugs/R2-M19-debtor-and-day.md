# A pain.001 paid another debtor's transfers, or tomorrow's

- **Found by:** a tester of payroll files (a model).
- **How it showed:** an unknown debtor's group was paid if the wallet's own came second. Tomorrow's local midnight, written in UTC, was paid today.
- **Cause:** `Group::check` compared a debtor with the first only if it was unknown, and read only ten characters of a time.
- **Fix:** two debtors must be written alike unless both are known to be the wallet. `dates::day_of` finds a time's local day, and refuses a time that it cannot read.
- **Test:** `a_message_has_one_debtor_in_whichever_order` and `a_time_of_execution_counts_by_its_local_day`.
