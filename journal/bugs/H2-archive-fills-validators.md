# H2. One archive that was down filled every validator's disk, and a full validator never started again

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With one archive switched off, no validator pruned, and all stopped stamping. Heartbeats then used up the reserve, and each start ended at its first write, even with the archive back.

**Cause.** Pruning waited for every archive, and a validator wrote seals whatever the room.

**Fix.** Pruning waits for a majority of the archives: both of two, or two of three. So it never rests on one archive's word against another's silence.
With less than the reserve on either disk, a validator makes no entry at all. It still starts and serves its log, and prunes what the archives hold whatever its age, so it goes on by itself.
`validator_unarchived_seals` and the alert `ArchivesHoldUpPruning` show the trouble within minutes of its start. The documents and `member check` say to list three archives.

**Tests.** `one_archive_neither_brings_pruning_about_nor_holds_it_up_among_three`, `without_room_nothing_is_written_and_only_what_archives_hold_goes_early`,
`one_of_three_archives_does_not_hold_up_pruning_and_is_filled_by_the_others` and `a_full_validator_starts_without_writing_and_prunes_once_both_archives_hold_its_log`.
The scripts are `known/one-archive-halts-the-network`, which now has three archives, `known/one-of-two-archives-returns` and `validator/full-disk-wedges`. All three pass.

**Cost.** With two archives and one down, payments still wait once the disks are full. That is by choice. A full validator signs no heartbeats, so readers see it as down.
With three archives, one down and another lying, pruned history is in one archive only.

**The script was wrong.** Its load made a new account for each payment. On a machine that carries that load, two checkpoint cycles outgrow the 48 MiB disks in the second round,
and it failed with every archive up as well. It now has 20,000 accounts a round, at the same rate and for the same time. Like that it fails on the old code, and both cases pass.

**A disk that is too small.** A validator whose disk cannot hold two checkpoint cycles stops until it is given more room, and its reason used to speak of archives. Now it names the disk that is full, blames the archives only while they
hold up pruning, and otherwise says to enlarge the disk (`a_full_validator_blames_the_archives_only_while_they_hold_up_pruning`). It does not write a checkpoint into the reserve to free itself: it does not know how much room its witness has left, and
a disk with none could not start.
