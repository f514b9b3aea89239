# T10. A `FileJournal` acknowledges into a file that was removed or renamed over

Status: fixed

**Found by.** A tester of the SDK (a model).

**How it showed.** A copy was renamed over the journal of a running till. The till acknowledged a request and a receipt, and called the sale `paid`. After a restart it said `unknown_request`.

**Cause.** `append` checked only the size of the open file, and not that its path still led there.

**Fix.** After each sync, `append` compares the device and inode of the open file with those at its path. If they differ, or nothing is there, it throws `in_use`.

**Tests.** "no line is acknowledged into a file that was removed or renamed over", in `sdk/typescript/test/journal.test.ts`.

**Cost.** Two more `stat` calls for each line. It was not measured.

**What remains.** This does not fix the other parts of T10: a duplicate that is kept after a refund, and sales that are forgotten after a new key.
