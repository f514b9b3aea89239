# The fix for old disks left two forks, and broke two mixed networks

A tester of backups and upgrades (a model) found all four, in [that fix](R2-U3-KL1-old-disks-are-vouched-for.md). The notes and most of these tests have since been [replaced by waiting for every archive](R2-KL1-snapshots-make-a-fork.md).

## A refilled archive vouched for a log that it lacked

- **How it showed:** an archive lost its disk while a validator was down, refilled the other five logs, and made a majority with a stale one. The validator signed on two snapshots.
- **Cause:** the doubt was about the folder, and any quorum of logs lifted it. The validator that asks is down, so its log is the one left out.
- **Fix:** the archive keeps a doubt for each log, on disk. It is lifted once the log is synced as far as its validator said that it goes.
- **Test:** `a_refilled_archive_vouches_only_for_the_logs_that_it_could_refill`.
- **Cost:** an empty file and a sync for each log during a refill. A validator that was down all through it needs the other archives.

## Backups that were put back in place passed for the original

- **How it showed:** after a restore like `rsync -a --delete`, a validator did not wait for the one archive with its newer seals.
- **Cause:** the note never changed, so the tool left it alone.
- **Fix:** each start renames the note, which gives away a backup of an earlier run, whatever tool puts it back. A backup of the same run is seen by a log file that was born after the note, and after its own last write.
- **Tests:** `backups_of_running_nodes_are_seen_as_copies_though_only_changed_files_are_replaced` and `backups_of_stopped_nodes_are_seen_as_copies_though_they_are_written_over_the_same_files`.
- **Cost:** a rename and a sync at each start.
- **Left open then:** a backup of the same run counts as a snapshot if it is written over the same files, or if only changed files are replaced and their times are not kept.
  Two more signs were weighed, and not built:
  - A log file's change time also moves with `chown`, which some container hosts run at every start. They would then wait for every archive after any power cut.
  - A note that is renamed every second vanishes under a running backup, and a backup with no note is believed.

## A power cut in a rolling upgrade left the network waiting

- **How it showed:** two upgraded archives lost their disks. No validator of `5de9e3f4` started again.
- **Cause:** it ignores the `Heads` with which such an archive answered, and the archive cannot catch up without validators.
- **Fix:** an archive answers so only on a link that has asked for `Heads`, which today's validator does first. A new message would not do, since an older archive hangs up on it.
- **Test:** `an_empty_archive_gives_a_validator_of_format_2_its_newest_seal`.
- **Cost:** until a validator is upgraded, it counts an empty archive as it always did.

## An older validator could not refill an upgraded witness

- **How it showed:** with that witness's folder empty or moved, the validator said `a frame is malformed`, and stopped voting.
- **Cause:** a third value was sent where it reads a `bool`.
- **Fix:** the `bool` is back. A validator whose own folder is in doubt asks `IsReplaced` on a link of its own, and takes the answer for yes until it comes.
- **Test:** `a_validator_of_format_2_can_read_the_greeting_of_an_empty_witness`.
- **Cost:** an upgraded validator on a replaced disk, started together with a witness that is not upgraded, waits for every archive.
