# Power cuts for wallets, tills and banks

Superseded in part by [The index on disk](../archives/index-on-disk.md), as to fjall, which is no longer used.

**Problem.** Their tests used `kill -9`, which loses nothing, since the kernel has the writes. The store's `MemoryDisk` (now `FaultyDisk`)
loses unsynced writes, but the till and the bank's books are partly in fjall, which opens real files.

**Options.** A device mapper or FUSE needs root. Giving each part a `Disk` would leave fjall out. Chosen: a preloaded library
of 60 lines of C that replaces `fsync` and copies what it made durable. A cut rebuilds the folder from those copies. It
tests the real program, its libraries included. It loses all unsynced writes and never tears one; the store's tests do that.

**Found.** A till lost every taking that it had reported. It had not synced the name of its folder, and the first guess was that
this was all. But fjall does not sync the name of a new keyspace either, and opens a missing one as empty. The bank's books and
the archive's index were made the same way, and so was a new wallet's folder, with the only copy of its key. All now sync their
folders. The model is as strict as POSIX allows; whether a given file system really loses those names was not tried.
