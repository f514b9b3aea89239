# A cut-off cell was paid if a space came before its quotation mark

- **Found by:** a tester of the clients (a model).
- **How it showed:** `"a", "wage 20` was paid, and the whole file paid the row again.
- **Cause:** `Row::text` took such a cell as quoted, but the check for a cut did not.
- **Fix:** both use `is_quoted_after_a_space`, and refuse a cell that is left open.
- **Test:** `a_cell_that_is_quoted_after_a_space_must_be_closed`.
