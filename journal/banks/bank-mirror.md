# A bank's mirror holds all that it has counted

Superseded in part by [the treasury](treasury.md): deposits are now in the log, so the archives can also restore them.

**Problems.** Three tests failed. A bank on an empty disk, whose archives had skipped history, signed 1,000 where it had signed 1,033, and
only said that it might. A flipped bit in its mirror went unseen until the other disk was lost. And writing that test showed a third: with
the other disk lost, a damaged header in the mirror's newest file passed for a torn write, and the bank started without the deposits after it.

**The wrong guess** was that credits can always be had again. They can while some archive has them, and a bank runs none.

| Option | |
|---|---|
| Refuse to sign until the operator accepts the loss | Honest, but every customer waits, and then loses the same money. |
| Mirror only each account's highest limit | No limit falls. But without the ids, a receipt that is posted again is counted again. |
| A second copy of the books | Twice the merging, and a crash between the two writes needs a log anyway. Not built. |
| **Journal what each page changed, beside the orders** | Chosen. The books become a function of the journal. |

The journal holds the news and not the new totals: a credit's account, id and amount, or a payment's stamps. News may be taken twice and cut
anywhere, so no record is large, and books from before this change stay valid. It leaves out the proofs, which are most of a page.

**Mending.** The log could already write a record's contents over a damaged copy, but not its header, since headers are chained. Cutting the
copy there and refilling it would destroy good records that the other copy may lack. But both copies begin new files at the same records, and
chains do not cross files. So `store::MirroredLog` mends contents record by record, in both directions, and then copies a file whose chain is broken.
Refilling an empty folder is the same step. The length is noted in both folders once both have synced, which tells damage from a torn write.

**Scrubbing** begins with the bank and runs beside it, using a twentieth of the time, with a minute between rounds. Reading everything before the
first answer would make a start as long as the history. A start does check the newest file, and a rebuild takes each record from whichever copy has it.

**Cost.** About 75 bytes a credit in each copy, by the encoding, and two more syncs for a page that has news. A bank was not measured at the peak.

**Left.** The journal is never pruned. The scrub reads through the page cache, so it sees a recent file's blocks only once they have been evicted.
A read that the disk itself fails stops the bank, and is not mended. A bank that loses both disks cannot know what it signed.
