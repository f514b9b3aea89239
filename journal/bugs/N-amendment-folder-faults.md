# Four faults of the folder of amendments went unnoticed

Status: fixed

**Found by.** [A tester](../testing/lost-records-of-drafts.md) of the fix to damaged drafts, the first three by reading.

**How it showed.**
1. A passing `EIO` made a node write the other's older drafts over its own whole copy. The file is read twice before it is written, so the error had to strike the second read.
2. A rotten `amendments/bank-N.json` stayed so until its node restarted, while the witness was ready.
3. With a new witness, and the validator's folder empty or not mounted, `amendment sign` signed a rival.
4. After a read of the drafts that never returned, at either node, the witness got no new amendment and stayed ready.

**Cause.** One `EIO` counted as damage. A node remembered what it had saved, and never looked again. No record was taken for no signature. A comparison waited for the drafts before the next could begin.

**Fix.**
1. The file counts as damaged only after four failed reads, 250 ms apart.
2. Each comparison rereads those files at both nodes, and writes again any that differs.
3. An empty record is believed only if the validator's folder has a log.
4. A new amendment ends the comparison and begins another. A witness whose folder does not answer a comparison for 10 s is not ready until it does.

**Tests.** In that order: `service: a_copy_that_fails_a_few_reads_is_not_written_over`; `cli: an_amendment_in_effect_that_rots_is_written_again_while_both_nodes_run`,
`two_empty_folders_are_not_taken_for_a_validator_that_has_signed_nothing` and `a_read_of_the_drafts_that_hangs_keeps_no_amendment_from_the_witness`.

**Cost.** One small read for each amended bank every 5 s. A bad sector is mended 1.5 s later. A validator on a new disk signs its first amendment only once it has begun to copy its log.

**What remains.** A file that stays unreadable for longer, on a disk that takes writes, is replaced. If the other copy is an older backup just then, both disks have failed at once, which is beyond what a pair promises.
So is the loss of both files from folders that keep their logs. If the read that hangs is the validator's own, or one that the witness makes for `amendment sign`, the witness stays ready.
It has every amendment and draft then, and nothing is signed. An archive rereads its amendments only as it starts, and is then given any that it lacks.
