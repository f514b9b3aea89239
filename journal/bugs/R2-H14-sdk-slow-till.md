# H14. A till with a slow clock reported nothing without archives

Status: fixed

**Found by.** A tester of the SDK (a model).

**How it showed.** With its clock 3 s slow and the archives down, `next` waited at a sale whose receipt the till had.

**Cause.** Only the machine's clock told the till that a payment was made after its start.

**Fix.** A payment for a request whose expiry this run chose is later than the start, whatever any clock says, and so is every later payment. The archives' clocks serve too, once they have been read.
A till with a wrong clock that has neither sold anything nor reached an archive since its start still waits, since it cannot know.

**Tests.** In `sdk/typescript/test/several-tills.test.ts`: "a till whose clock is slow", and the same for a fast one.

**Cost.** One request for each archive's status in 10 s, while the till has questions.
