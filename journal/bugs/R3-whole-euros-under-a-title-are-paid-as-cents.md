# Whole euros under a title are paid as cents

- **Found by:** a tester who followed the manual (a model).
- **How it showed:** `3 250` under `Amount`, below the title "all amounts in EUR", was paid as 32.50.
- **Cause:** `amount` meant minor units unless the row named a currency. That was the second guess at where a sheet may say its unit, and a sheet need not say it at all.
- **Fix:** A column that is only called `amount` is always refused, with the two names to choose from. The search for a currency in the row is gone. The report, which can be run as a batch, calls its column `amount_minor`.
- **Test:** `a_heading_must_say_the_unit_of_its_amounts` in `crates/paperwork/tests/batches.rs`.
- **Cost:** Programs that write `amount`, or read it in a report, must change one word.
