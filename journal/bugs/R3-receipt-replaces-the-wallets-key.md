# `pay --receipt` replaces any file, even the wallet's key

- **Found by:** a tester who followed the manual (a model).
- **How it showed:** The key was gone, without a word. `--report`, `refund --receipt`, `wallet proof` and the Python wallet did the same.
- **Cause:** Each wrote to whatever it was told.
- **Fix:** All go through `ResultFile` in `crates/cli/src/result_file.rs`. It replaces only an empty file, a proof or a report, and a command that pays checks that first.
- **Test:** `a_result_replaces_no_file_that_cannot_be_made_again` end to end.
- **Cost:** A report that a spreadsheet has saved in another form must be removed by hand.
