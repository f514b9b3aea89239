# A report into a mounted file is never written

- **Found by:** a tester who tried other systems' troubles (a model).
- **How it showed:** With `docker run -v ./paid.csv:/paid.csv`, the batch paid, and each run ended with "Device or resource busy".
- **Cause:** A report was renamed into place, and removed, and neither can be done to a mount point.
- **Fix:** `ResultFile` writes or empties such a file in place.
- **Test:** `a_file_that_can_be_neither_replaced_nor_removed_is_written_in_place` in `crates/cli/src/result_file.rs`. A real mount needs root, and was tried by hand.
- **Cost:** A crash can leave half of such a report.
