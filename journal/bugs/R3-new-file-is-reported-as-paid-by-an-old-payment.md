# A new month's pain.001 pays nobody, and is reported as paid

- **Found by:** a tester who followed the manual (a model).
- **How it showed:** Its `EndToEndId` was a staff number, and the amounts were unchanged. The command exited with 0 and reported `ACSC`.
- **Cause:** A payee and a reference name a bill for ever, and no date was compared.
- **Fix:** Each row has a time before which it cannot have been paid, and an older payment refuses the file. See [the guard](../wallets/rows-under-other-names.md).
- **Test:** `a_row_knows_from_when_it_can_have_been_paid` in `crates/paperwork/tests/batches.rs`, and `a_new_file_with_an_old_reference_is_not_reported_as_paid` end to end.
- **Cost:** The same bills in a new export need `--new-since`. So does a rerun on a machine whose clock was slow when it paid. A CSV file with no date cannot be checked.
