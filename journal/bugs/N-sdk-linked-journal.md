# A `FileJournal` had a second lock behind a symbolic link

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A journal that was open through a link to its file could be opened again by its own name, so two processes could write to it.

**Cause.** The lock and the note of the journal's length lay beside the name that was given.

**Fix.** `open` makes the file if there is none, and from then on uses its real path.

**Tests.** "a journal has one lock by whichever symbolic link it is opened, even one made before it".

**Cost.** None.

**Hard links.** A hard link, or a mount of the file alone, is a second real path. Two wallets wrote through one, and the journal never opened again. Node has no call that locks the file itself.
Refusing a file with two links would stop a wallet whenever a backup tool made one. So a second lock is named after the inode: an abstract socket on Linux, a pipe on Windows, and a folder in `/tmp` elsewhere.
Only Linux was tested. Each append also checks that the file is as long as its writer left it.

**What remains.** Two containers that each mount the file alone share neither lock. The check of the length stops the second writer, unless both append in the same instant.
