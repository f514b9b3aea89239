# Another archive's journal could not be salvaged

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** Its periods were called unreadable, and 33 of 36 sampled payments stayed missing.
- **Cause:** They were sought in this archive's storage.
- **Fix:** A journal that is salvaged is read from whichever lacks less of it: the place that it names, or the config's. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `a_journal_is_salvaged_from_the_storage_that_it_names`.
- **Cost:** Two listings at such a start.
