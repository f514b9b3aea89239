# AB3. A respelled row is paid again if the file also has the row in its first spelling

**Promise.** D53; payroll.md: "Of März, MÃ¤rz, ... only the first to come is paid", and `46392` is refused once `2027-01-05` has been paid.

**Trigger.** Pay `Lohn März`. Then run a merged file with both `Lohn März` and `Lohn MÃ¤rz`, same payee and amount. Likewise `M?rz`, `46392` and `1.2027`.

**Seen.** Exit 0; 4 of 4 wages paid twice. A first file with both `März` and `MÃ¤rz` paid both too (seen once).

**Control.** The respelled row alone is refused.

**Cause.** crates/cli/src/commands/repeated_rows.rs:64 deliberately excuses a payment that has a row of its own; `Batch::read` compares rows only by `appearance`.

**How often.** 2 of 2 runs; the control passed 1 of 1. Found by a tester (a model).

**Open.** No fix has been tried. The test that is expected to fail is `open-bugs/two-spellings-in-one-file.py`.
