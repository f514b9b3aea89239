# A row's currency and day were ignored

- **Found by:** a tester of the clients (a model).
- **How it showed:** `450000;HUF` was paid in euros, and a row for 2099 at once.
- **Cause:** they were among the columns that are not read.
- **Fix:** they are checked as a pain.001's are, under their usual names. `due_date` is not among those, since a bill may be paid early.
- **Test:** `a_row_is_paid_only_in_its_currency_and_from_its_day`.
- **Cost:** `01/02/2027` is refused until both of its readings have come. A column under any other name is still ignored.
