# A pain.001 paid another debtor's transfers, or tomorrow's

- **Found by:** a tester of payroll files (a model).
- **How it showed:** an unknown debtor's group was paid if the wallet's own came second. Tomorrow's local midnight, written in UTC, was paid today.
- **Cause:** `Group::check` compared a debtor with the first only if it was unknown, and read only ten characters of a time.
- **Fix:** two debtors must be written alike unless both are known to be the wallet. `dates::due_from` refuses a time that it cannot read, and takes `T24:00:00` for the next day. A time that is still to come must wait both for its local day and for the day that it spells. The first fix had only the former, and so paid tomorrow's midnight in an earlier zone today.
- **Test:** `a_message_has_one_debtor_in_whichever_order`, `a_day_that_ends_at_24_is_the_start_of_the_next` and `a_time_of_execution_counts_by_its_local_day`.
