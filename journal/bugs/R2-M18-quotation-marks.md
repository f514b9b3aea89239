# A CSV file that was cut off was paid, and stray quotation marks hid rows

- **Found by:** a tester of payroll files (a model).
- **How it showed:** a file that ended inside a quoted cell was paid under the shortened reference or amount. Rows between two stray marks were neither paid nor reported.
- **Cause:** `Sheet::each` checked the marks only of rows that span lines, and accepted any pair.
- **Fix:** it refuses a file that ends inside a quoted cell, and a cell of several lines that holds a row with a payee.
- **Test:** `quotation_marks_neither_shorten_a_cell_nor_hide_a_row`.

## A cut inside an unquoted cell

Such a cut leaves no sign, since CSV needs no final line end. Refusing every file that lacks one was rejected, because editors and some spreadsheets save
them so. A note in the wallet's folder would be lost with a backup. So `repeated_rows.rs` refuses whichever of the two files comes second.

- **The whole file comes second.** A new row that is first, or follows a known one, is refused if a start of its reference has an equal payment to that payee.
  That alone would refuse `inv-10` after `inv-1`. So a start does not count if it is a row of the file, or if the next number has a payment too.
- **The short copy comes second.** Such a row that is last, with no line end, is refused if an equal payment extends its reference.
- **Tests:** `a_file_and_a_copy_that_was_cut_short_pay_a_row_once` and `references_that_only_start_alike_are_all_paid`.
- **Cost:** up to 89 look-ups for each of at most 16 rows in 32,768. The second rule reads the wallet's whole history. A first row `rent May` is refused after an equal `rent`.
- **Left open:** a shortened amount is paid, and nothing in the file could show it (`open-bugs/cut-off-amount-is-paid.py`). A cut reference is missed if the rows
  were reordered meanwhile, or if the number after its stump has a payment.
