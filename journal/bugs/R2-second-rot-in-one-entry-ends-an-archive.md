# An archive exited when one address stopped it twice

**Found by** a tester of archives (a model).

**How it showed.** Damage stopped the archive and was put right. When damage at the same address stopped it again, even in a new journal, it exited and asked for a salvage.

**Cause.** Each such address was remembered for ever, so that an entry which mending cannot cure would not make the archive spin.

**Fix.** Only an entry that stops the archive and yet reads whole is remembered, and only until the index is made again, as it is for a salvage.

**Test.** `an_entry_that_stops_an_archive_is_mended_as_often_as_it_rots`.

**Cost.** None.
