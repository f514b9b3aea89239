# A bank took two file systems on one disk for two disks

**Found by** a reader of the manual (a model).

**How it showed.** By reading: a `mirror` on another partition of the disk of `data` passed the check.

**Cause.** Only device numbers were compared.

**Fix.** Partitions and volumes are traced to their disks in sysfs.

**Test.** `partitions_and_volumes_are_traced_to_their_disks` in `crates/bank`, on folders that are laid out like sysfs. It has not been run on real partitions.

**Cost.** Such a bank now needs another disk, or `one_disk`. No program can see whether two virtual disks share hardware.
