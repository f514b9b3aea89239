# A validator with two old disks signs before a slow archive can stop it

Status: open

**How it showed.** Both disks of a validator were rolled back, and it was started while the archives were paused. It signed a fork, and was stopped when they answered.
It then counts as one of the β liars, so no payment is wrong unless more than β do this or lie.

**Cause.** A starting validator gives the archives 2.4 s to show it a newer seal (`ask_archives` in `validator/src/server/start.rs`).

**Fix.** None has been tried. Waiting for every archive at every start would let one that hangs keep every restarted validator down. A narrower rule could work: a witness that has been
running since it was last in step cannot have gone back, so only a start of both together need wait, and then for a majority of the archives that accept a connection.

**Tests.** The script `validator/signs-before-a-slow-archive` shows it.
