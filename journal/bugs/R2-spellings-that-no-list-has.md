# A row was paid again in a spelling that no list had

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

**Found by** testers of batches (models).

**How it showed.** Batches paid both `46388` and then `01/2027` or a month in a seventh language, `12E3` and `12000`, `(123)` and `-123`, `R&D` and `R+D`, and `März` and `Mrz`. A pain.001 was not compared with numbers and dates that a CSV file had paid.

**Cause.** Each rule listed what a program may make of a reference. The rules held for any amount, so each had to be narrow.

## No rule can be whole

A payment has a payee, an amount, a reference and a time. Take a wallet that has paid `wage January`, and two files with the same payee and amount: one says `Lohn Januar`, and the other `Lohn Februar`. The first must be refused and the second paid. Only the meaning of the words differs, and a firm may use any words, such as `P1` for `first period`. So a rule either knows every language and every firm's codes, or errs on one of the two.

| Rule | Why not |
|---|---|
| Refuse any equal amount to the same payee | It refuses every month's payroll. |
| The same, within some days | It refuses daily pay and two equal invoices, and pays a file again that is run late. |
| The same, unless the digits differ | It refuses `wage February` after `wage January`, and pays `46388` after `01/2027`. |
| The same, unless the reference keeps its shape | A firm that changes its format once is refused for ever after. |
| Remember each file by its hash | A file that was saved again has another, and a backup of the wallet has none. |

## Fix

Programs do not change an amount, and they keep letters and digits, except in a cell that they take for a value. So `traces.rs` names what stays of a reference, and two bills with one payee, one amount and one trace count as one:

- its letters and digits, whatever signs lie between them, and the same without the letters that ASCII lacks;
- its value, if it is a number;
- its day, if it is a date. An unknown word beside a year may be any month, but only against a date that a spreadsheet has saved. Against another word, it would refuse `augusti 2027` after `juli 2027`.

Both sides get the same treatment, so the order no longer matters, nor the kind of file. Requiring the same amount is what lets the rule be this wide. The older lists stay, since they also refuse another amount.

**Tests.** `a_bill_is_known_by_what_no_program_changes_in_either_order_and_kind_of_file` and `a_row_of_the_same_amount_is_not_paid_again_in_a_spelling_that_no_list_has`. `a_year_of_equal_wages_has_no_repeats` guards plain use. `another_bill_with_the_same_digits_is_no_precedent` now wants `46388` in a pain.001 refused after `2027-01` in the same amount.

**Cost.** Some other bills of the same amount are refused, with the reason: `grade A-` after `grade A+`, `bonus 2027` after `2027-03-01`, and a number of 16 digits after its own rounding. A batch indexes its rows once more if an earlier payment or another row has the payee and amount of one. Checking 200,000 new rows with one payee and one amount took 5.2, 5.6 and 5.1 s, against 3.3, 3.4 and 3.3 s before, run alternately in a development build on three cores of a busy machine.

**What stays.** A reference that a person rewords or translates is a new bill, and so is a month's name in a seventh language after the same in digits without a day, such as `01/2027`.
