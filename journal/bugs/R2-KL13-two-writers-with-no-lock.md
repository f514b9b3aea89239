# Two writers that no lock reaches spoiled an SDK journal

Status: fixed

**Found by.** A review of the journal (a model).

**How it showed.** If another writer appended between the check of the length and the write, both lines were acknowledged, and the journal never opened again.

**Cause.** The check came only before the write.

**Fix.** The kernel puts appends in an order. A writer looks afterwards whether its line came first. If not, it cuts that line off, and throws `in_use`.

**Tests.** "a line that loses a race…" in `journal.test.ts`.

**What it costs.** One `stat` for each line.

## Two machines

A network file system does not order two machines' appends, and a claim in the folder cannot tell a live machine from a dead one. A claim that only an operator clears would keep every till down after a power cut.

**Fix.** The later machine takes over. It already removed the other's claim before it read. A writer now touches its own claim before and after each line, so a line is acknowledged only if any successor will read it. It also reads the line back.
A claim names its machine, and whoever removes another machine's makes the journal a new file, so that a late write lands on the old one.

**Tests.** The last three of `journal.test.ts`, which play the other machine on one disk. No real network file system was tried.

**What it costs.** Three more system calls for each line. A journal that is taken over is copied, and then counts as a copy.

**What remains.** Two machines with one host name do not get the new file. Two containers that mount only the file share no claim, and a loser that is killed before it cuts leaves a journal that is refused as damaged.
