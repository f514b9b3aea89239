# A CSV file that was cut off was paid, and stray quotation marks hid rows

- **Found by:** a tester of payroll files (a model).
- **How it showed:** a file that ended inside a quoted cell was paid under the shortened reference or amount. Rows between two stray marks were neither paid nor reported.
- **Cause:** `Sheet::each` checked the marks only of rows that span lines, and accepted any pair.
- **Fix:** it refuses a file that ends inside a quoted cell, and a cell of several lines that holds a row with a payee.
- **Test:** `quotation_marks_neither_shorten_a_cell_nor_hide_a_row`.
- **Left open:** a cut inside an unquoted cell leaves no sign, since CSV needs no final line end.
