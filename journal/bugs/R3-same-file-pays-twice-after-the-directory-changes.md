# One file pays a wage twice after the directory changes

- **Found by:** a tester who followed the manual (a model).
- **How it showed:** A payee moved to a new address and kept its IBAN. The unchanged file was run again, to check, and paid that wage again with exit 0.
- **Cause:** A bill and the guard both went by the address, and an IBAN leaves no trace in a payment.
- **Fix:** By [the guard](../wallets/rows-under-other-names.md), a row that only the directory gives an address is refused if a payment of any age has its reference and amount, and no row names that payment.
- **Test:** `a_row_by_iban_may_repeat_a_payment_of_any_age…` in `crates/paperwork/tests/batches.rs`, and `an_unchanged_file_pays_nothing_more_once_the_directory_has_changed` end to end.
- **Cost:** A second file with the same reference and amount for another IBAN needs `--new-since`.
