# Validators pruned on the word of archives that had died

- **Found by:** a reader of the journal (a model).
- **How it showed:** both archives were paused with their links open, as when their machines die. The validator went on pruning what they had last said that they held.
- **Cause:** a word counted until its link ended, and a dead machine ends none.
- **Fix:** an archive repeats its word every second, and it now counts for five.
- **Test:** `archives_that_fall_silent_with_their_links_open_allow_no_more_pruning`. Its first version passed without the fix, since an idle validator's checkpoint hardly moves, and that held up pruning.
- **Cost:** archives whose syncs take over five seconds allow pruning only while their words overlap.
- **What no rule can do:** the other half of this row is an archive whose journal has rotted unnoticed. Reading each entry back before the word would only move the moment, since a copy can rot just after any check.
  History is lost only if the same entry rots in every archive that has it, which is a majority, before a scrubber mends one. Only never pruning would cover that.
