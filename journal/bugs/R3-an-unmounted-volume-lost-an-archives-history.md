# An archive deleted periods that it had copied into a bare mount point

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** The volume was unmounted during a copy. With it back, the archive listed 1,500 of 24,000 payments.
- **Cause:** It looked for the volume once a turn, and a write made its folders in the mount point.
- **Fix:** Every call checks the folder's identity, and writes through the open folder. No period leaves while the place lacks an earlier one. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `nothing_is_done_in_another_place_and_that_is_no_damage`, and `no_period_leaves_the_disk_for_a_place_that_lacks…`.
- **Cost:** An archive that has lost an object keeps all new periods on its disk until that is mended.
