# One unreadable object ended a bank's or an archive's restore

- **Found by:** a tester of outside services (a model).
- **How it showed:** Each exited at every start, beside two whole older catalogues.
- **Cause:** Only wrong or missing bytes counted as damage, and every error as an outage.
- **Fix:** An object that fails while the place gives others is damage. A bank with no usable backup reads the archives. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `whichever_part_of_a_backup_is_bad_the_bank_is_restored_and_backs_up_again`, and `an_object_that_gives_an_error_is_mended_and_a_catalogue_that_does_is_passed_over`.
- **Cost:** A bank that starts before its volume is mounted takes the slow way, and says so.
