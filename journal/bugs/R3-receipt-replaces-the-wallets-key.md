# `pay --receipt` replaces any file, even the wallet's key

- **Found by:** a tester who followed the manual (a model).
- **How it showed:** The key was gone, without a word. `--report`, `refund --receipt`, `wallet proof` and the Python wallet did the same. By reading, so did `request --qr`, `network assemble --out`, and `amendment sign --out`, which runs beside a validator's key.
- **Cause:** Each wrote to whatever it was told.
- **Fix:** All go through `ResultFile` in `crates/cli/src/result_file.rs`. It replaces only an empty file or an earlier result of the same kind, and a command that pays checks that first.
- **Test:** `a_result_replaces_no_file_that_cannot_be_made_again` end to end, and `a_result_replaces_only_its_own_kind`.
- **Cost:** A report that a spreadsheet has saved in another form must be removed by hand.

`audit` had the same fault in `--save-cut`, `--jsonl` and `--csv`, and claims those files in the same way. `an_audit_replaces_its_own_earlier_files_and_no_other` tests that.
