# H21. The SDK's lock blocked for ever, or admitted two processes

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** After a crash, a dead holder's process id was in use again, and every start was refused. Two containers both opened one
journal.

**Cause.** The lock judged its holder by a process id, which is reused, and means nothing in another namespace.

**Fix.** The claim is a listening Unix socket in the lock's folder. The kernel closes it with its process, and it answers whoever can see
the folder. On Windows it is a named pipe.

**Tests.** `the lock lasts just as long as its holder` and `of many that open a journal at once`, in `sdk/typescript/test/journal.test.ts`.
`wallet/sdk-journal-lock` showed the bug, and now passes.

**Found in review.** A claim that root left behind blocked the journal's own user for ever, who was not allowed to connect to it. Claims are now writable by all. That was seen
with two users before and after; `any user can find out whether the lock's holder lives` checks the mode, and failed before.

**Cost.** The folder must be able to hold a socket. Outside Linux its path may have about 80 bytes.

**What remains.** Only Linux was tested. Two machines that share a folder over the network are not kept apart, as before.
