# Adding a second token locked out both

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** a line was appended to the `bank.token` that `member init` had made, and neither token worked.
- **Cause:** the file had no line end, so the two became one.
- **Fix:** `member init` ends the line. A file that an earlier release made still lacks that.
- **Test:** the first test of `end_to_end/forming.rs`.
- **Cost:** a program that sends the file's bytes as they are must strip the line end.
