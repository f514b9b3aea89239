# An archive was ready while its own disk was known to be damaged

- **Found by:** a reader of the journal (a model).
- **How it showed:** Only a metric told, and operators replace another archive's disk on the word of `/ready`.
- **Cause:** It had been left so for the sake of stories that wait for such an archive.
- **Fix:** Known damage makes it not ready. It goes on answering. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `an_archive_is_not_ready_while_its_own_disk_is_known_to_be_damaged`.
- **Cost:** None for clients, which go by `/v1/status`.
