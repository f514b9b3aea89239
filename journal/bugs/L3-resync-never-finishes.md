# L3. A wiped witness never got older entries once its validator pruned

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A witness on an empty disk asked twice a second for entries that its validator had just pruned, and got none of the rest. When the validator's disk was replaced 20 s later, signed seals were lost.

**Cause.** Older entries were left to the scrubber, which moved on by one entry for each refusal, more slowly than pruning did.

**Fix.** The resync itself [copies everything](L2-ready-before-whole.md), while the log stands still. If pruning overtakes it, it starts again from the new beginning.
For real damage, a copy gives whatever it can read of a stretch, and the scrubber's pass goes on after the stretch.

**Tests.** `a_witness_gets_all_that_is_retained_though_the_validator_prunes_during_its_resync`, and the simulator's `--disks` scenarios, half of which prune. The script `validator/resync-never-finishes` now passes.
The first fails if a resync does not start again. `a_witness_whose_old_copy_ends_before_all_that_is_retained_starts_afresh` fails if only an empty copy does, which no test of the rules had noticed.

**Cost.** That of L2.
