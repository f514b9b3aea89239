# The explorer believed an edited statement

**Found by** a tester of the clients (a model).

**How it showed.** With one `net` changed in a statement's file, the page showed a debt that did not exist.

**Cause.** It checked only that the statements named each other's hashes.

**Fix.** The SDK's `readStatement` recomputes the hash and checks the sums. Whoever edits a statement can mend both, so the page also shows the hash, to compare with the one that the banks agreed on.

**Tests.** `sdk/typescript/test/statement.test.ts`, on statements that Rust writes to `vectors/`, and the explorer's test of positions.

**Cost.** The statement's format is now known to two languages.
