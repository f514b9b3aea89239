# A witness that was left running vouched for an old disk

**Found by** a tester of the core (a model), on real processes.

**How it showed.** A validator was backed up and moved to a new witness, and nobody stopped the old one. Later the backup was put back with its settings, while the archives were out of the validator's reach.
It was ready at once, and said yes to a rival of a payment that it had voted for.

**Cause.** A witness called itself current for as long as it ran without a break. To it, a validator that has gone on with another witness looks like one that is down.

**Fix.** While its log stands still, a witness asks each archive for its validator's newest seal, once a second (`witness/src/lookout.rs`). The witness in use holds every seal before it is signed.
So a genuine seal of the newest key beyond its own log proves that it has been left, and it is no longer current. The validator then waits for the archives, as after a power cut. No message changed.

| Other way | Why not |
|---|---|
| Never trust the witness | It closes the hole altogether, and deletes code. But an archive that dies while a validator restarts would keep that validator down, and those two often share a site. |
| Trust it only beside a majority of the archives | While most archives are down, each validator that restarts would be lost to the quorum. Payments do not otherwise need archives. |
| A lease that the new pair waits out | Every stop that is longer than the lease needs all the archives, and every start of a witness costs the lease. |
| The validator tells the old witness | It needs a record of past witnesses on a disk that may be lost, and a witness is mostly replaced because it is out of reach. |

None of these was built.

**What remains.** If the old witness has reached no archive since the move, and the restored validator reaches no archive and no gateway, it signs. To both processes that is exactly a plain restart while the archives are down, so only refusing such restarts would close it.

**Cost.** Witnesses connect to the archives' link ports, and only while their validator signs nothing.

**Test.** `a_witness_that_was_left_running_does_not_vouch_for_a_backup`, in the end-to-end tests.
