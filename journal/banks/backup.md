# A bank starts from its backup before it has copied it

**The problem.** A bank that lost both disks read its whole history from the archives. That took 19 s for 2.3 million payments of the network and 183 s for 15 million, so by arithmetic five days for a large bank after a year.
A copy of `mirror` was no better, since replaying a journal is as slow. The aim was at most twice the time for ten times the history.

## Options

| Option | Verdict |
|---|---|
| A snapshot of the balances alone | Small, but the books keep every deposit's name and every payment's id, which is what stops a repeat. Statements need the journal too. Not built. |
| A checkpoint that validators sign | It adds to what they must sign and know, and has gone wrong before. Not built. |
| Copy the folders out, and back | Right, and fast on a test's data. But a large bank has about 6 TB after a year, which is hours at any speed, and is still in proportion to the age. Not built. |
| Symbolic links to a backup's files | Instant, but nothing would check the bytes, and S3 has no paths. Not built. |
| **Keep the files in cold storage by hash, and read them from there until they are fetched** | Chosen. |

The journal's files and the books' layers never change once they are whole, so a backup is a list of files, and the next one stores only the new. Both already do all their I/O through `Disk`, so the lazy part is one more `Disk`, and neither knows of it.
An archive's old periods can use the same crate.

**Why it is safe.** A backup is both disks put back to one moment. [The treasury](treasury.md) already survives that: a process answers nobody until validators have confirmed a payment that knew all the earlier ones. So no new rule was needed against repeating a deposit or an order.
What is new is that strangers hold the bytes, and forged books would make money. The list is under an HMAC with the bank's present key, it names pieces by hash, and a piece's name is the hash of its blocks' hashes, so a block of 256 KiB can be checked alone.
An earlier key is not accepted, since the reason to replace one is that it was stolen. A bank makes a backup as soon as it is ready, so the gap after a new key is short.

## Measured

`tallyline-lab bank --accounts 1000 --openings 1000 --credits N --lose-disks [--backup PLACE]`, which checks the sum of the balances. These are single runs of a debug build with little optimisation, on eight cores of a machine whose load was 90 to 170, so only the ratios mean much.

| Seconds until it is ready (and until it has every file) | 100,000 credits | 1,000,000 |
|---|---|---|
| From the archives | 2.4 | 19.1 |
| From a folder | 0.4 (1.2) | 0.5 (1.3) |
| From SeaweedFS 4.18 on the same machine, as S3 | 0.5 (1.3) | 1.0 (1.8) |

The backups were of idle books. One that is made under load may lack the books' last checkpoint, and the start then replays up to 10 s of the journal, as after a crash: the first try, straight after a kill, took 2.4 and 6.6 s.
The payments since the backup come on top, and so does loading the accounts. Neither grows with age. What does grow is the list, by about 150 bytes for each 16 MiB of journal, and one listing of the store.

The crate's tests of lost, short, swapped and damaged objects passed against that server too. With the server stopped for two seconds in every three, backups and a restore of 100,000 credits ended exactly, but the restore fell in a second in which it ran. No distant server has been tried.

## Details that we got wrong first

- **One copy of the journal is not enough to store.** Rot in that copy would be rot in both after a restore. Each copy is now stored from its own disk. Equal bytes have equal names, so it costs no room, and restored copies repair each other as the originals would.
- **Zeros for an unreadable sector** seemed in keeping with the journal's repair. But a bank that has yet to fetch a file would then have replaced an object that was only missing for a moment with zeros, for good. It now keeps the old name, and raises the alert.
- **A name and a length do not identify a manifest.** An index that is rebuilt counts its versions from 0 again. Manifests are now always stored, and the last list is believed only if the journal still has the place at which it ended.
- **Sweeping every piece that no list names** would remove what a successor has just uploaded. Only pieces older than the oldest list that is kept go, by the storage's own clock, and a process that is not ready makes no backup.
- **A listed piece may be damaged.** A tester (a model) flipped a bit in the journal's newest file, and the bank stopped and blamed its new disk, beside two whole older backups. That file is now fetched before a backup is chosen.
- The first measurement from the archives "lost" every credit. The lab writes its first accounts straight into the journal, so the archives had never seen them opened.

## Costs, and what is left

- `object_store` adds 23 packages, and turns on HTTP/2 in the HTTP client, which our own clients now turn off.
- A bank that has lost one copy of its journal still copies the other whole before it starts, and books that are found damaged are still rebuilt from the journal, since their backup may have the same damage.
- CI runs the crate's tests against a folder and against SeaweedFS. The bank's own use a folder.
