# A bank never stored again a piece that gave errors

- **Found by:** a tester of outside services (a model).
- **How it showed:** A small bank made no further backup.
- **Cause:** Only wrong or missing bytes counted as damage, and every error as an outage.
- **Fix:** An object that fails while the place gives others is damage. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `whatever_is_wrong_with_one_object_another_copy_is_used`.
- **Cost:** None.
