# An archive exited for damage that it could have got over

**Found by** reading the project's own documents (a model). This is KC16, and the archive's part of KC18.

**How it showed.** Two archives each had rot in an open bundle, and started seconds apart. Both exited. An archive also exited the second time that its index rotted.

**Cause.** It asked the others once, and it rebuilt its index once.

**Fix.** It keeps asking, and serves its own entries meanwhile. Once all have answered in vain, or after ten minutes, it salvages the journal, which can draw on the validators too.
It exits only if the disk has no room for that. An index is rebuilt every time.

**Tests.** `an_archive_that_needs_a_damaged_entry_waits_for_the_other_to_start` and `an_index_is_rebuilt_as_often_as_it_rots`.

**Cost.** A failing disk shows in the log and as an archive that is not ready, and no longer as an exit.
