# AB3. A respelled row is paid again if the file also has the row in its first spelling

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

**Promise.** D53; payroll.md: "Of März, MÃ¤rz, ... only the first to come is paid", and `46392` is refused once `2027-01-05` has been paid.

**Trigger.** Pay `Lohn März`. Then run a merged file with both `Lohn März` and `Lohn MÃ¤rz`, same payee and amount. Likewise `M?rz`, `46392` and `1.2027`.

**Seen.** Exit 0; 4 of 4 wages paid twice. A first file with both `März` and `MÃ¤rz` paid both too (seen once).

**Control.** The respelled row alone is refused.

**Cause.** crates/cli/src/commands/repeated_rows.rs:64 deliberately excuses a payment that has a row of its own; `Batch::read` compares rows only by `appearance`.

**How often.** 2 of 2 runs; the control passed 1 of 1. Found by a tester (a model).

**Fix.** A row is compared with the file's other rows by the same function as with earlier payments (`Precedents::resembling`). A new row is refused if it resembles one with its payee and amount, paid or not. So a file that passes once also passes when it is half paid.

**Rejected.** Dropping the excuse alone would still pay both rows of a first file, and would refuse a sound file halfway through, after a kill. Comparing rows of different amounts would refuse `2027-02` beside `2027-02-01`, though no respelling changes an amount.

**Tests.** `a_file_with_both_spellings_of_a_row_pays_it_once`. Two older tests had such twins in one file, and changed with this: `4179975002813177` with `4179975002813170`, and `01.2027` with `2027.01`.

**Cost.** A CSV file with two equal bills to one payee, numbered with 16 digits, is refused if one number is the other rounded. Rows that share a payee and an amount are looked up once more.
