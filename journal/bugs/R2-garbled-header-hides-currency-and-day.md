# A row in another currency, or for a later day, was paid

- **Found by:** a tester of the clients (a model).
- **How it showed:** in a file saved as Windows-1252, `Währung` and `Ausführungsdatum` were ignored, so 450,000 HUF were paid as 4,500 EUR. `28-02-25`, meant as a day in 2028, was paid at once.
  A paid file whose day was respelled was refused with a bare "nothing was paid".
- **Cause:** a column's name had to match in UTF-8. No reading put a short year first. Faults of reading left before the wallet was asked.
- **Fix:** those columns are known by their ASCII letters. A short year may come first. Every refusal of a file speaks only of this run, and warns against paying it another way.
- **Tests:** `a_column_is_known_whatever_has_become_of_its_accents`, `a_row_is_paid_only_in_its_currency_and_from_its_day` and `a_file_and_a_copy_that_was_cut_short_pay_a_row_once`.
- **Cost:** `31/01/27` could now be in 2031 too, and must be written with its whole year.
