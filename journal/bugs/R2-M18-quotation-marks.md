# A CSV file that was cut off was paid, and stray quotation marks hid rows

- **Found by:** a tester of payroll files (a model).
- **How it showed:** a file that ended inside a quoted cell was paid under the shortened reference or amount. Rows between two stray marks were neither paid nor reported.
- **Cause:** `Sheet::each` checked the marks only of rows that span lines, and accepted any pair.
- **Fix:** it refuses a file that ends inside a quoted cell, and a cell of several lines that holds a row with a payee.
- **Test:** `quotation_marks_neither_shorten_a_cell_nor_hide_a_row`.

## A cut inside an unquoted cell

Such a cut leaves no sign but a missing line end, which CSV allows, and which editors and some spreadsheets leave out. So the first fix took such files, and refused whichever
of a file and its short copy came second, if one reference started like the other. That failed:

- A shortened amount was paid, as was a row cut before its currency or inside its day.
- A tester of the clients (a model) paid a row twice whose stump kept its apostrophe. So did reordered rows.
- It refused sound files: `rent May` after `rent`, and every later month after one stump, even once that had been refunded.

No such rule can be right. A history with `inv-7` and a file with `inv-73` are the same bytes whether the first was cut or not.

- **Fix:** a row is refused unless a delimiter or a line end follows its amount, reference, currency and day. The rules about starts are deleted.
- **Tests:** `a_file_that_is_cut_anywhere_is_refused_or_has_only_whole_payments`, `a_file_and_a_copy_that_was_cut_short_pay_a_row_once` and `references_that_only_start_alike_are_all_paid`.
  Other tests' files that are meant to be sound gained a last line end.
- **Cost:** a program that writes no last line end must add one, or put the payee last. The message says so.

## A stump that an earlier release paid

After the upgrade, the whole file paid that row again.

- **Fix:** a row is refused if the history looks as it would after such a copy. A payment has the row's payee and amount, and the start of its reference. It is the last of those signed with it. It follows another row of the file, or else it
  was signed alone and the row is the first. And an earlier release or another device made it: `pay` notes in the wallet's folder how many entries it first found there. So the sound files above are still paid.
- **Test:** `a_row_that_an_earlier_release_paid_from_a_short_copy_is_not_paid_again`.
- **Cost:** a first row `inv-73` is refused after such a lone `inv-7` of the same amount. It can be paid by itself. The stump of a first row is missed if the rows have been reordered since.
