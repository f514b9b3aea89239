# A `FileJournal` had a second lock behind a symbolic link

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A journal that was open through a link to its file could be opened again by its own name, so two processes could write to it.

**Cause.** The lock and the note of the journal's length lay beside the name that was given.

**Fix.** `open` makes the file if there is none, and from then on uses its real path.

**Tests.** "a journal has one lock by whichever symbolic link it is opened, even one made before it".

**Cost.** None.

**What remains.** A hard link, or a mount of the file without its folder, is a second real path and has its own lock. Node has no call that locks the file itself.
