# One archive that sent slowly held up starts and commands

**Found by** a tester of polls and restarts (a model), on real processes. No release had it.

**How it showed.** One archive of three answered about amendments at 1 kB a second. A validator took 38 s to vote after a restart, and `status` and `audit` took as long.

**Cause.** [Bytes that arrive lengthen a request's wait](R3-distant-wallet-learns-no-key.md), up to 21 s, and whoever caught up waited for every archive.

**Fix.** Once most archives have given all that they have, the others get as long again as that took, and one second (`gather`, in `service/src/amendments/patience.rs`).
A fixed limit on the whole would have failed the distant wallet again, and could have started a validator before it had read a suspension.

**Cost.** An amendment that only a much slower minority of the archives holds is learned later, from validators or at the next turn.

**What remains.** Unless most archives answer in whole, as with one of two that drips, the slow one is still waited for. A running node visits one archive after another, so such an archive also delays its learning of an amendment that it missed.

**Test.** `a_slow_server_is_waited_for_only_until_most_have_answered_in_whole`, in virtual time.
