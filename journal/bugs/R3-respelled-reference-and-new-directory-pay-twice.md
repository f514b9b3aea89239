# A respelled reference and a new directory pay twice

- **Found by:** a tester of the batch guard (a model).
- **How it showed:** `004711` was paid. A spreadsheet saved it as `4711`, the directory changed, and it was paid again.
- **Cause:** The guard compared bytes, where the wallet compares appearances.
- **Fix:** The guard compares appearances too.
- **Test:** `no_spelling_age_or_option_lets_a_changed_directory_pay_a_row_again` in `crates/paperwork/tests/batches.rs`.
- **Cost:** None.
