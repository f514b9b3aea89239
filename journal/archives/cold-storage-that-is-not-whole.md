# Cold storage that is not whole, or not mounted

**The problem.** [A review](../testing/review-of-cold-storage-and-faster-tills.md#a-restore-with-objects-missing) and [a record](../testing/record-with-handovers-limits-and-cold-storage.md) found three faults, each of which could cost history with no sign.

1. An archive was ready while objects were missing. Operators replace another archive's disk on that word.
2. A volume that was not mounted before the first period went unnoticed, and the periods went to the disk beneath its mount point.
3. Mending a lost megabyte took two minutes.

## Ready only with its history

| Option | Verdict |
|---|---|
| Not ready while `damaged` is set | Not enough. A lost object is noticed only when it is read, and the sample may take months to come to it. |
| Read every object before it is ready | It makes a start as slow as the history is long, which cold storage was built to end. |
| **List the objects, compare names and lengths, and do that again and again** | Chosen, together with the first for periods that are only in cold storage. |

The mover lists, and then rests ten times as long. Only `/ready` waits for the first listing, and no answer does. By arithmetic an ordinary year is two million objects, or 2,000 pages from S3.
A lost object whose period is still on the local disk is now stored again at once. Before, that waited until the period was about to leave.
An archive with no period that is only in cold storage needs no listing to be ready.

## An empty folder is never storage

| Option | Verdict |
|---|---|
| Refuse a folder on the same device as `data` | The usual mount point is on the root disk, and `data` on a third. |
| Write a mark at the first start, and miss it later | The first start is the one that cannot tell. |
| Keep advising a folder below the mount point | That was the state of things. It is only advice. |
| **Refuse an empty folder** | Chosen. It costs the operator one `touch`, and nothing for storage that is in use. |

It also ends a worse case: an archive that had lost its disk, beside a volume that was not mounted, logged a warning and began a second history there. It now exits, and says why.
A mount point that has stray files in it still passes.

## Mending in lots

Each entry had a TLS link and a sync of its own, and each question for one record was answered with a page of up to 2,048. Now one link serves lots of 256, a page is used whole, and a stretch is synced once, before its note of damage is removed.
A link for each question had a reason: an archive hangs up on a question that it cannot answer. So after a hang-up the rest of that lot's bundles are asked for singly.

The sample that `71bb985d` stored was moved to cold storage, with periods and checkpoints of 8 KiB. One archive then lost its largest object, which had about a megabyte of the journal. Each row is one run on four cores, with the machine's load at about 230.

| | From the start until the last entry was back | CPU of the scrubber's thread | `/ready` afterwards |
|---|---|---|---|
| Before, release build | 188 s | 22 s | 200 |
| After, debug build | 3.1 s | 0.9 s | 503, `has lost history in cold storage` |

Both got the same number of bytes back. Another devnet shared the first run's cores for about half of it. The three changes were not timed apart.

## What is left

- **Outcomes have no copy elsewhere,** and feeds and lists of incoming payments read them. That is why some answers still failed in the review. The archive stays unready until the object is put back, or it is salvaged.
  It does not salvage by itself, since that reads all history again and answers nothing meanwhile.
- A listing shows no rot, so an object that is rotten and has not been read leaves the archive ready.
- Damage on the *local* disk sets `tallyline_archive_damaged`, and still leaves the archive ready. Several of the black box's stories wait for such an archive, so that was not changed in passing.
- A bank's `backup` still takes an empty folder. The archives have all that it holds.
