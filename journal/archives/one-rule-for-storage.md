# One rule for every fault of storage

**The problem.** Testers (models) showed 23 faults in cold storage and backups. An archive deleted history that it had copied into a bare mount point, and a rotten backup kept a bank from starting although the archives had everything.
Each caller had its own idea of failure. Only the archive looked for the volume, and only once a turn. Only wrong or missing bytes were damage, though storage with checksums gives an error instead. Only some calls had a time limit.
So the rules now live in `crates/cold`, under every call, and `crates/cold/tests/faults.rs` tries 6 uses against 5 faults of an object, and 9 uses against 4 faults of the place.

## A place has an identity

| Option | Verdict |
|---|---|
| Look for a non-empty folder before each call | The volume can go between the look and the write, and one stray object then passes every later look. |
| Compare device numbers | They change when a share is mounted again. |
| Keep the identity on the node's disk | A node that lost its disk has none, and a blank volume at the old path needs the operator's word anyway. |
| **A random name in the folder, which the process keeps to; every change goes through the open folder** | Chosen. `openat` and `renameat` cannot land elsewhere, whatever is unmounted meanwhile. |

The identity is a name and not contents, so it cannot rot, and two nodes that begin one folder at once each keep their own. A folder with none is begun only if it has a file `mounted`, or has this network's objects from an earlier release.
Across restarts an archive goes by contents: no period leaves its disk while the place lacks one that left earlier. That also covers an old copy of the volume and a wrong bucket, which no identity would.
A bank has no such second check. If it starts beside a mount point in which an earlier release left objects, it backs up there until the volume is mounted, and then raises its alert.

## One case for an object, another for the place

The first plan was to have no outages at all, and call every failure damage. But damage makes an archive fetch from the others and rebuild its index, and makes a bank give up its restore. A bucket that is busy for 20 s must cause none of that.
So a failed read is followed by a probe of other objects, a second read, and a second probe. If the others read and this one does not, it is damage, whatever the error was. A listing alone was not enough as a probe, since a bucket can list everything and refuse every read.
An object that hangs costs 20 s to judge, so the verdict is remembered for three times as long as it took.

A call fails after 10 s with no progress, and not after a fixed time. A folder syncs every 4 MiB to show progress, and has 60 s for each. The S3 client does not report an upload's progress, and our own HTTP connector would have lost its proxy settings.
So an upload goes on while the bucket answers a `HEAD` every 10 s, down to 8 kB/s. The limit counts polls, so a pause of our own process is not blamed on the storage.

## Nothing goes until another copy has been read back

Every piece and catalogue is read back when it is stored. That doubles the traffic of storing, and a period is read once more before it leaves the disk. It was not timed at the peak.
The three catalogues that are kept are three that read back. An older one goes only if the newest supersedes it, and otherwise moves to `earlier` with its pieces. So a restore from the archives now leaves the old backup in the store until an operator removes it.

## A backup only saves time

| Fault | Before | Now |
|---|---|---|
| No usable backup at the start | Exit | The archives |
| Outage during a restore | Exit | Reads wait, and the alert fires |
| A piece of the books or statements | Restoring for ever | Built again from the journal |
| A piece in the middle of the journal | Exit at every start | Serves, with `BankJournalLost` |
| A piece that it cannot go on without | Exit at every start | Moves aside what it has, and reads the archives |

The fourth row is the one place where a bad backup is still worse than none: events and statements that need that file fail. Giving up there too would take a large bank that is serving out for days, for 16 MiB of old history, so that is left to its operator.

## An archive on a backup

An archive could not tell a backup from a restart, and [guesses had stopped sound archives](../bugs/N12-archive-restarts-beside-a-dead-one.md). A file in the journal now holds its own inode and time of birth, which no copy keeps. A copy is treated like an empty disk, and so is [a journal with no such file](../bugs/R3-an-older-backup-passed-for-an-original.md).
A snapshot of the whole disk still passes, and so does a backup that is copied over the very files. Refusing evidence whenever any archive is uncopied would cover those, but would bring back that older bug.

## Not fixed: the same entry rots at a majority of the archives

History is lost if that happens after the validators have pruned, and a validator whose disk is full prunes before the archives' second reading. These options were worked out from the code, and none was built.

| Option | Why not |
|---|---|
| An archive's word waits for its second reading | The word would be 10 to 20 minutes old. A full validator signs nothing until it can prune, so a burst that fills disks would stop payments for that long. |
| Read each entry back from the disk before the word | It sees only what was written wrongly, and only helps if that hits one entry at most archives. It doubles the disk's traffic, and could not be timed at the peak. |
| Prune only when every archive has the entry | One dead archive would fill every validator's disk. |

No number of copies covers rot in all of them. What has changed is that an archive with known damage is no longer ready, so no operator replaces another's disk on its word.
