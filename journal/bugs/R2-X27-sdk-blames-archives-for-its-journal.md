# X27. The SDK blamed the archives for the time that its journal took

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** With a backlog in a slow journal, `balance()` threw `no_archive` after 3 s, though every archive answered.

**Cause.** Reading waits for the journal after each proof, and the archives' 3 s ran on meanwhile.

**Fix.** Their clock stops while the journal is awaited (`wallet/patience.ts`).

**Tests.** "does not blame the archives…" in `catching-up.test.ts`.

**Cost.** `balance()` takes as long as the backlog does. Its signal still ends it.
