# An audit fails although its sources together have every record

Status: fixed

**Found by.** A tester of the core.

**How it showed.** With the archives down, an earlier export and the pruned validators gave a cut to `audit`, but `audit --cut` and `settle --check` failed on the same two sources.
And with an export that reached past the archives' hole, `audit --from network --from export` failed and advised `--skip-lost-history`, though nothing was lost.

**Cause.** With a cut, each source's records were thrown away before the next source was asked, in case they were the wrong side of a fork. Without one, the sources were asked once, in order.

**Fix.** The sources are gone round for as long as that gets further. With a cut, each is still tried alone first, so that none can spoil the work of one that has everything.

**Tests.** `sources_that_each_have_a_part_of_the_log_give_all_of_it` and `the_other_side_of_a_fork_does_not_keep_parts_of_a_cut_apart`. The scripts are `storage/cut-from-two-sources` and `storage/export-past-a-hole`.

**Cost.** A run that is going to fail asks its sources at least once more.

**What remains.** When no source has a whole log, one that gives a short piece of the other side of a fork can still keep the parts apart. The run then fails with that fork's evidence, and passes once `--from` leaves that source out.
