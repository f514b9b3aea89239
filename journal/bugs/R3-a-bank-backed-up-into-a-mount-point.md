# A bank backed up into a bare mount point

- **Found by:** a tester of the operator's tools (a model), and a tester who followed the manual (a model).
- **How it showed:** Its first backup went into an empty folder, or the volume was unmounted during a backup. Each counted as a success.
- **Cause:** Only the archive looked for its volume.
- **Fix:** The check is in the store, under every call. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `backups_go_on_in_a_new_place_and_never_go_into_a_mount_point`.
- **Cost:** A new folder needs a file `mounted`.
