# Old copies of a wallet or a till

Superseded in part by [Bills and receipts that outlive a backup](bills-and-receipts.md) and by [A frozen archive](frozen-archive.md), which replace the 250 ms question to the archives.

**Problem.** A folder put back from a backup is consistent, so no checksum shows it. Each case below is a test that failed first.

## The wallet

**The wrong guess** was that an old purse can do no worse than sign a rival to its own later payment, and learn from the proof of death. But if the
range that it takes is free, because the payment that had it was never sent, it meets no rival. It paid the same bill twice. With several payments in flight, the
later ones land beyond the old ones in the same way.

| Option | |
|---|---|
| Restore at every opening | Sound, but then no payment can be made while the archives are down. |
| Send one payment first, and wait for it | It misses the free range. |
| **Notice that the files are copies** | Free. A copy of a file is born anew, so the folder notes when its log's newest file was born. A copy must restore before it signs. It misses a snapshot of the whole disk. |
| **Ask the archives for the highest payments, before the first bill** | It catches a snapshot too. It waits 250 ms at most and then goes on, so it is sound only if an honest archive is that quick. |

Both are used, and the SDK, whose journal may be anywhere, has the second. It costs a query to each archive at every opening that pays a named bill, and that
bill waits for the answers: one more round trip for a one-off `pay --reference`, and the whole 250 ms if an archive hangs. On a local network and a shared machine, the whole command's median went from 61 to 69 ms (30 payments each), and to 271 ms with one archive frozen (10). `archive_patience` turns it off.

On a busy machine the check from outside did see those 250 ms run out. The second payment died of the first, but the wallet then advised paying the bill again. Now a
wallet whose payment dies of an unknown rival restores itself before it answers, and gives the earlier receipt if there is one.

The first anchor was the change time of an empty file. A tool that puts back only what differs would have left that file alone, and a hard link moves that time.

**Left.** A snapshot, or a copy written over the very same files that also removes the newer ones, that is put back while no archive answers in time, or one of a running process.

## The till

An old till gets the later payments again, perhaps in another order. Opened at its caller's number, it showed one sale twice and another never. Only the caller knows what it has seen.

The last number and id are not enough: the test has two orders that agree on both. So each taking has a **mark**, its count and a running digest of the ids, and a till that
does not lead to its caller's mark is refused. It cannot put itself right, since the order is lost, so the caller matches by id. A bare number is still taken, and refused only if the till has fewer takings.

## Full disks

Both were run on a file system that really fills. The wallet stops, has sent nothing unsaved, and pays each bill once afterwards. The till showed a fault: a failed
checkpoint leaves its log usable, so a caller that simply asked again saved a later cursor, and the sale in between was lost for good. A till now stays failed until it is opened again.
