# A damaged index silenced the SDK's till

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** After one flipped bit in the index, a paid sale was not reported until a restart, and there was no error.

**Cause.** The till had marked the payment as taken when a read failed. The stream took the error for a passing setback, and the payment for a repeat.

**Fix.** `Rows` remembers that a read has failed, and files nothing more. The till then wakes whoever waits, and throws `damaged_index` from every call that waits or saves. Opening it again rebuilds the index.

**Tests.** In `sdk/typescript/test/several-tills.test.ts`: "a till whose index is damaged".

**Cost.** None.
