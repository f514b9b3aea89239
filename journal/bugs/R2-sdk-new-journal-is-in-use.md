# A new SDK journal was refused as in use

Status: fixed

**Found by.** A test that failed once on a very busy machine. A fixer (a model) found this cause.

**How it showed.** `FileJournal.open` threw `in_use` for a file that nobody had open.

**Cause.** One of its locks is named after the file's inode, and did not keep that inode. If a journal's file was closed and removed while its lock was still
held, the next new file on that disk got the same number. That was so in any process of the machine.

**Fix.** The lock keeps the file open.

**Tests.** "a lock on a file that has been removed keeps nobody from a new one", in `journal.test.ts`.

**Cost.** One file descriptor for each journal.

The first failure's output was not kept, so this may not be its cause. It was reported as coming just after `close`. 9,000 rounds of closing and opening on one
busy core, some beside child processes, showed nothing. This cause showed in 10 opens of 22.
