# Two writers that no lock reaches spoiled an SDK journal

Status: fixed on one machine, and open for two

**Found by.** A review of the journal (a model).

**How it showed.** If another writer appended between the check of the length and the write, both lines were acknowledged, and the journal never opened again.

**Cause.** The check came only before the write.

**Fix.** The kernel puts appends in an order. A writer looks afterwards whether its line came first. If not, it cuts that line off, and throws `in_use`.

**Tests.** "a line that loses a race…" in `journal.test.ts`.

**What it costs.** One `stat` for each line.

**What remains.** A loser that is killed before it cuts leaves a journal that is refused as damaged. A network file system does not order the appends of two machines, so one can overwrite the other. Node has no lock that reaches another machine, and a claim in the folder cannot tell a live machine from a dead one. A claim that only an operator clears would close this, but would also keep every till down after a power cut. The last test of `journal.test.ts` pins it.
