# An SDK program that exited on its receipt could not pay an equal bill

Status: fixed

**Found by.** A tester of the wallet's fixes (a model).

**How it showed.** After `process.exit`, each later run got `repeated` for an hour.

**Cause.** M15's fix notes that a caller has heard only in the next turn, which such a program never reaches.

**Fix.** On an exit with status 0, a `FileJournal` writes the ids that were heard and not yet saved to a file beside it. The next run takes them in, and removes the file. Appending to the journal at exit would race with a write that is under way.

**Tests.** "is not taken to be one whose program exited on its receipt" in `sdk/typescript/test/standing.test.ts`.

**What it costs.** Programs with other journals, or another exit status, must still call `close`.
