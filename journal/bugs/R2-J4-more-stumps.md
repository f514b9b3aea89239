# More rows that an earlier release had cut short were paid again

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

**Found by** a tester of the batch's fixes (a model).

**How it showed.** The whole file paid `01/2027 wage` after its stump `01`. So it did `inv 1002` after `inv 100`, in a file whose first row had been paid by an earlier run.

**Cause.** [M18's fix](R2-M18-quotation-marks.md) compared how references look, which drops a number's leading zeros. And it let a lone stump stand only for the file's first row.

**Fix.** The plain texts are compared too. A lone stump may also stand for the first row that had not been paid by then.

**Test.** `a_stump_is_found_if_it_is_all_digits_or_its_file_has_grown` in `crates/paperwork`.
