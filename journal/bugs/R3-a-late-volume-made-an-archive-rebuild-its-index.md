# A late volume made an archive build its index from all history

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** It took the bare mount point for storage with no index.
- **Cause:** Only the journal's restore looked for the volume.
- **Fix:** A listing fails there, like any other call. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `nothing_is_done_in_another_place_and_that_is_no_damage`, and `no_index_is_built_from_all_history_because_a_volume_is_late`.
- **Cost:** None.
