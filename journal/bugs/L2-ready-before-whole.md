# L2. A resynced validator or witness was ready before it had its log

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With the archives down, a validator's disk was replaced, and once it was ready its witness's. Signed seals were then on neither disk.
The archives stuck at that point of the log, and a payment with a receipt was never credited.

**Cause.** A resync copied only what followed the checkpoint, and left the rest to the scrubber. Nothing waited for that. A witness also called itself ready
as soon as its disk had ever met its validator, which an old disk has.

**Fix.** A resync copies all that the other copy retains, before anything is signed. There is no later part. Copying only what the archives lack would be quicker, but it would
rest on their word, and on a mark that both copies must keep. A witness is ready only once its validator has found the two logs equal.
An entry that is damaged in the only copy is passed over, so that it does not block the rest. A reader that asks for an entry which both copies lack is told `Pruned`,
and goes to the archives. It used to be hung up on for ever.

**Tests.** `an_empty_or_old_disk_has_the_whole_log_before_anything_is_signed`, `damage_before_the_checkpoint_does_not_block_a_resync_of_either_copy` and
`a_reader_is_sent_past_an_entry_that_is_damaged_on_both_disks`. The simulator has a new kind of scenario, `--disks`, in which the archive is away for many checkpoint cycles while both disks are lost
in turn. With whole witnesses and the old resync, 28 of its first 100 seeds failed. The test `nothing_is_lost_with_both_disks_in_turn_while_the_archive_is_away` runs 40.
The scripts are `validator/ready-before-whole` and `promises/ready-before-refilled`, and both now pass. The first test and the simulator's fail with the planted bug `resync-only-the-newest`.

**Two faults of the fix**, both mended, each with a test that failed before:

- An old disk may end in a seal that was never signed. If the other copy was damaged just there, the resync passed over the only entries that could show it,
  and the validator served that seal: a fork. It now stops, and says to use an empty folder (`a_resync_passes_over_no_damage_that_hides_whether_an_old_disk_s_last_seal_was_signed`).
- An old disk kept all that it had while it took all that the other copy retained, so it could fill up and never start. It now first drops what the other
  has pruned (`an_old_disk_needs_room_only_for_what_the_other_copy_retains`).

**Cost.** After a lost disk the validator is out for as long as the copy takes. At the peak, with the default retention, that is 130 GB, or about a quarter of an hour at 150 MB/s
(by arithmetic). It counts among the n − α meanwhile. An ordinary restart takes no longer than before. The witness's link changes format.
