# Validators pruned on the word of archives that had died

- **Found by:** a reader of the journal (a model).
- **How it showed:** both archives were paused with their links open, as when their machines die. The validator went on pruning what they had last said that they held.
- **Cause:** a word counted until its link ended, and a dead machine ends none.
- **Fix:** an archive repeats its word every second, and it now counts for five.
- **Test:** `archives_that_fall_silent_with_their_links_open_allow_no_more_pruning`. Its first version passed without the fix, since an idle validator's checkpoint hardly moves, and that held up pruning.
- **Cost:** archives whose syncs take over five seconds allow pruning only while their words overlap.

## They also pruned what had rotted at the archives

- **How it showed:** by reading. An entry that a disk had saved wrongly was first read again when the scan of the whole journal came to it. That can take days, and validators keep an hour.
- **Fix:** the scrubber also rereads each entry from the disk when it is ten to twenty minutes old. Damage lowers the archive's word, as it always did.
- **Rejected:** reading it back before the word. That would drop the newest entries from the cache, and see only the rot of the first second.
- **Test:** `rot_in_a_new_entry_stops_the_pruning_before_a_scan_comes_to_it`.
- **Cost:** each entry is read once more, at a low priority. That was not measured at the peak.
- **What is left:** a copy can rot just after any check, and a validator with a full disk prunes before this one. History is lost only if the same entry rots in every archive that has it, which is a majority,
  before a scrubber mends one. Only never pruning would cover that, so it is a matter of cost. Waiting for every archive, and for the second reading, would narrow it.
