# An archive was ready with history that it could not read

- **Found by:** a tester of outside services (a model).
- **How it showed:** An object gave errors, or the bucket refused every read. The receipt got 503 for good, with no alarm.
- **Cause:** Only wrong or missing bytes counted as damage, and every error as an outage. Readiness rested on a listing.
- **Fix:** An object that fails while the place gives others is damage. Taking stock also reads an object every 10 s. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `whatever_is_wrong_with_one_object_another_copy_is_used`, and `an_object_that_gives_an_error_is_mended_and_a_catalogue_that_does_is_passed_over`.
- **Cost:** Two more requests every 10 s.
