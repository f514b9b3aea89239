# One slow or lying source kept a reader from catching up

Status: fixed

**Found by.** A tester of the fix for narrow lines.

**How it showed.** One validator gave each body 0.6 s late. A reader that began 20 s behind was 22 s behind 50 s later.
With an archive that hung up when asked for bodies, 20 s of pruned history took 36 s. With an honest one 470 ms away, 25 s took 25 s. A quick source was at hand each time.

**Cause.** In a backlog, a reader asked for bodies only 500 ms of log ahead, and waited 510 ms before it asked another source. So one late body in each step held it to real time.
It also went on asking the slow source first: any validator or archive would do that counted as quicker than 500 ms, no answer counted as more than 250 ms late, and a lost link cost nothing.

**Fix.**

- Bodies are asked for 2.5 s of log ahead, while records are still taken within 500 ms of each other. This does not depend on telling who is slow, which a liar can hide by holding back one body in many.
- In a backlog, only a validator that is as quick as the nearest β + 1 is asked at first sight. Otherwise the quickest is asked a tick later.
- The quickest archive is asked first, and then they take turns.
- A source whose link ends while it owes bodies counts as having dropped them.

Each source is judged by its own answers, and none of this changes when a request is repeated or how wide a window is.

**Tests.** `reader/liar-paces-a-backlog` (the reader was 0.5 s behind), `reader/archive-that-hangs-up-paces-a-backlog` (1.9 s) and `reader/slow-archive-paces-a-backlog` (2.0 s).
`storage/narrow-line-never-catches-up` took 39 s, and the line carried 18 MiB for a history of 14.
In `crates/reader/tests/reader/slow.rs`, a minute of backlog took up to 63 s with a slow validator and 110 s with a slow archive, and now takes up to 6 s. Both tests fail without the fix.
A third guards the bound on how far ahead bodies are fetched.

**Cost.** A reader in a backlog holds up to 2 s more of bodies before their votes. The limit of 2,048 stamps for each log is unchanged, and a reader that is short of memory looks no further than before.

**What remains.** A liar that holds back one body in each step still slows a backlog: at 400 bundles a second, a minute took 11.5 s in place of 4.1.
The margin is smaller at the peak, where 2,048 stamps are about a second of log, and for as long as a reader is short of memory it is gone. Several liars that are asked for one body in turn cost half a second each.
Pages of records are still asked of the archives in turn, and a late one is waited for up to 3 s. None of those four was measured then.

One liar breaks no promise, since B14 asks only that a reader catches up. At the peak's 2,000 bundles a second, in virtual time, one or two liars of 11 made 20 s of log take up to 10 s in place of 4.5.
Many liars in turn [did break it](N-reader-liars-in-turn-pace-a-backlog.md).
