# A postcode was taken for a hidden row

- **Found by:** a tester of the clients (a model).
- **How it showed:** a file was refused for `London, SW19 5AE` in a cell of two lines.
- **Cause:** the fix of M18 took any two letters and two digits for an IBAN.
- **Fix:** an IBAN has at least 15 characters, and more than three digits.
- **Test:** `quotation_marks_neither_shorten_a_cell_nor_hide_a_row`.
