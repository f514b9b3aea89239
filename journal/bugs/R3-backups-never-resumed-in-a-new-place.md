# Backups never resumed in a new place

- **Found by:** a tester of the operator's tools (a model), and a tester who followed the manual (a model).
- **How it showed:** Every backup failed, through restarts. An archive did the same.
- **Cause:** A place with no object was taken for an unmounted volume.
- **Fix:** The identity tells the two apart, and only listed pieces are read back. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `backups_go_on_in_a_new_place_and_never_go_into_a_mount_point`, and `an_archive_that_has_every_period_begins_again_in_a_new_place`.
- **Cost:** None.
