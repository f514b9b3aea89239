# An SDK till threw a bare ENOSPC

Status: fixed

**Found by.** A tester (a model) gave the lead.

**How it showed.** With a full disk, a till's calls threw the file system's own error, with no `retry` and no advice.

**Cause.** Only the wallet's store turned a journal's errors into `not_saved`.

**Fix.** `JournalWriter` does that, for wallets and tills alike.

**Test.** "a till whose disk is full…" in `several-tills.test.ts`. It was later seen to fail with the fix taken out.
