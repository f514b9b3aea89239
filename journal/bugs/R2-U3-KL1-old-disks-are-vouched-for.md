# A validator on two old disks signed, though an archive had its newer seal

- **Found by:** a tester of backups (a model), with an empty archive in the majority (U3). The journal already admitted the case of a slow minority (KL1).
- **How it showed:** after a power cut, an archive that had lost its disk and one that was stale both said that they had nothing newer. The validator signed a fork.
- **Cause:** any majority would do, whatever had happened to its disks, and however likely the validator's own were to be old.
- **Fix:** a validator's, a witness's and an archive's folder each have a note, `store::origin`, which shows whether the folder is a copy or began empty, and has not caught up since.
  Such an archive shows its seals but makes no majority. If both of a validator's folders are such, it waits for every archive.
- **Tests:** `copied_disks_wait_for_the_one_archive_that_has_a_newer_seal`, and `after_a_power_cut_an_archive_that_lost_its_disk_makes_no_majority_until_it_has_caught_up`.
- **Cost:** one empty file in each folder. While one archive is down, two more starts wait:
  one after both folders were moved, and one after a power cut in which another archive lost its disk.

## Options

| Rule | Why not |
|---|---|
| An archive answers only when it is ready | That takes running validators, so a network would never return from a power cut. |
| Always wait for every archive | One that is down would keep the network down after any power cut. |
| Wait for every archive if the validator's own folder was replaced | It needs no change to the witness, but one lost disk is an ordinary fault. |
| Ask no archive if neither folder is a copy (KC11) | Snapshots of whole disks are the likeliest way for both to go back, and leave no sign. |

## What no rule can do

Two snapshots look exactly like a power cut, and a witness that is put back with its memory looks like one that was paused. Only the archives can tell them apart.
So a rule that signs without some archive forks if that one alone has the newer seal, and a rule that waits for it stays down without it. A majority is the choice between KL1's remainder and KC11.
A backup from before the notes existed counts as a snapshot.
A tester then found [four faults in this fix](R2-U3-KL1-vouching-after-its-first-fix.md).
The notes have since been [replaced by waiting for every archive](R2-KL1-snapshots-make-a-fork.md).
