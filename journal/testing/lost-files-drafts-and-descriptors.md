# Readiness after a lost file, records of drafts, and two changes to the store

A tester tried `9824bfe9`, `4ef0cd02`, and the store's part of `bd3bc7b7` and `de84557c`, on the release programs of `de84557c`. Nothing was lost, and no answer was wrong.

## Found

- **A flood still stops a validator with few descriptors, if its log has more than 16 old files** (D41, `storage/flood-stops-a-validator-with-many-files`). It opens the others to read them, and that failure is fatal.
  With a limit of 256 it stopped in three runs of three, within 10 s. It ran on without the flood, and also with the flood and only one file.
- **Copying a lost file floods a slow link to the witness, and holds up the voting** (`storage/lost-file-floods-the-link`). The same entries are asked for twice a second until they come, and each answer is sent in full.
  With a file of 5 MB and a line of 2 MB/s, no seal was signed for 13.4 s, in two runs of two. Programs from before `9824bfe9` paused for 5.4 s. On a wide line the pause was 0.1 s, and when the witness lost the file it was 2.8 s.
- **A validator with no room for a name still stops as it prunes** (D17, `storage/prune-with-no-inode-left`). It holds the removed file open, so nothing is free when it tries the mark again.
  It stopped in three runs of three, and pruned four files when there was room.

`16b731fe` is meant to fix the last two. This tester did not run it.

## Held

- One pair took 37 faults in a minute, under load and with pruning: kills, power cuts of one or both, empty disks, an old backup, and files that were lost or cut short.
  Both were ready again within 2.2 s each time. Neither was seen to say that a file was missing after a mere kill, power cut or new disk.
- So it was for 15 faults with the default size of files. That log never filled its first file.
- `amendment sign` refused a rival that bore the validator's signature of another draft, and one with another validator's signature under its number.
- Two signed copies made a lost record again in either order, and the rival was then refused.
- An `amendments` folder that was removed at either node came back within about 5 s. So did an amendment that was emptied at both.
- With two empty folders nothing was signed, whether or not the validator ran.

## Leads, by reading

- A sector that cannot be read in the last 64 KiB of any old file now keeps a node from starting, since `find_missing` passes the error on. Before, it stopped only when its scrubber came there.
- A lost file of the full 128 MiB was not tried. Nor were reads of the drafts that hang or fail with `EIO`.
