# Files that vanish, rot that the cache hides, and folders of another format

## Displaced files

A witness checked only that the names of its 17 open files could still be opened. So it stayed ready without a closed file, until its
scrubber came to it hours later. And after a copy was renamed over its newest file, it went on acknowledging into a file with no name.

| Option | Verdict |
|---|---|
| Compare inodes at each step of the scrubber | Not enough alone: half a second of acknowledgements is still lost, and wallets have no scrubber. |
| `inotify` | Asynchronous too, and not on every file system. |
| One `stat` of the path after each `fdatasync` | Chosen. It is in `RealFile::sync`, so it covers every log, journal and index. |

Beside that, each step takes the length of every file by its name. That needs no descriptor, so no error has to be excused any more.
A bank refills the copy and goes on, since it has a second one at hand. A validator stops, since its start already repairs missing files.

## The page cache

`O_DIRECT` needs aligned buffers and a second read path, and tmpfs refuses it. Dropping a whole file from the cache makes every other reader
wait for the disk. So a scrubber drops one window of 2 MiB as it enters it, and its own reads fill that again. The window is the size of the
kernel's largest cached piece, which is dropped only whole. The last page of a file stays, or the next append would first have to read it.

## Format numbers

The number is the name of an empty file. A file with contents would need a rename to be atomic, and one flipped bit in it would stop a node
that mends all its other files. Data with no number is format 1, so each kind of folder says which names are data: `lost+found`, or a key
in an otherwise empty folder, must not make a new folder old. Operators restore parts of a folder, so each part has a number too.
