# Damaged stores: fjall's journal is not used

Superseded by [the index on disk](index-on-disk.md) as to fjall, which is no longer used.

**Problem.** Fuzzing showed that no checksum covers a batch's number in fjall's journal. Reading its recovery code, and then
flipping one bit in every byte of a small journal and removing or halving each file, showed more:

| Damage | What fjall does | What that did to us |
|---|---|---|
| A batch's number rises | Its rows hide every later value | A bank named four credits and summed one, two or three. The rest were never credited again, so the allowance stayed too low. 23 of 851 cases. |
| A batch's number falls | Older values hide its rows, and a keyspace that has been flushed skips them | A deposit was named and not counted. A credit could be counted and not named, and so be counted twice (from the code; not reproduced). |
| A tag or a length, or the file's loss | Drops everything after it, and says nothing | A bank went back to an earlier write: 129 of 851. A till forgot takings and gave their numbers to other payments: 66 of 1,670, counting every kind. |
| A file's footer | Allocates what it says | The process aborted. |

So the numbers were the smaller part. The archive's and the audit's indexes only ingest, so their journals are blank and had no
numbers to damage. But with that blank file gone, fjall counts from zero again, so it is now checked for too.

**Options.**

- *Check the journal before fjall does.* That needs a second parser for it, a checksum of our own in each batch, and a way to
  tell a lost file from a retired one. Not built.
- *A running digest of all rows.* Every start would read every row, and a bank gains 40,000 a second. Not built.
- *Each batch removes a row that the last one wrote,* so that any change of order leaves two. It needs no parser, but it acts only
  after fjall has cut the journal or aborted. Not built.
- *Use our own log, and give fjall only whole files.* Chosen, as `store::Tables`. The archive already worked so, and what is left to
  check before fjall opens (`store::find_damage`) is then the same for all four users.

**A wrong guess:** that our log would be enough. A damaged header in its last file looks like a torn write, which a validator's
witness makes good and a till's nobody. So a write also notes the log's length, in the name of an empty file, and a log that is
shorter than its note is damaged. The purse had the same weakness. It notes its length without a sync, since that is on the
payer's path, and restores itself from the archives when it finds entries gone.

Another was that a batch fits in one record. A lying archive could make a till's longer than 64 MiB with its cursors, and a bank's with
a page of large disputes, and so stop either. A batch may now span records.

**Cost.** Synthetic pages against 1 million accounts, one run each, on a shared machine:

| | fjall's journal | `Tables` |
|---|---|---|
| A write of one credit, median | 0.14 ms | 0.44 ms: it syncs the file, and then the folder |
| CPU for a credit, in pages of 2,000 | 13.8 µs over 1.3 million | 8.9 µs over 1.6 million |

Every 16 MiB, one write also waits for the checkpoint. Reads do not. A real bank was not measured at the peak.

**What happens now.** All of the cases above are refused or harmless.

| | On damage |
|---|---|
| Archive | Rebuilds its index and carries on, whether a start or a later read finds it. Once a run, and never for an error that a client's cursor could cause. |
| Bank | Stops, and says to move `books` aside. They could be rebuilt unasked, but a bank's operator should know that its disk rots. |
| Till | Fails. Its numbers cannot be had again. |

**A second reading** found that refusing did harm of its own. The log was opened before its note was looked at, so one flipped bit in a
header cut off every later write, and only then was the folder refused. It is now read first, and left as it is. Three messages were
wrong too. A folder in the earlier layout was called damaged. A damaged purse said to empty its folder, which holds the key. And a
bank with a damaged mirror said to empty its data folder, which held the only whole copy of its orders.

It also killed a writer at random, with a checkpoint every few writes and each life under 0.4 s. Within 80 lives the tables
were spoilt for good, **on a sound disk**. fjall holds writes back when merges lag, but not ingestion, and its list of files counts a level's runs in one
byte: there were 268. At the real sizes that takes 4 GiB of a bank's writes with no merge finished. An archive, which merges at the lowest
priority, and the audit's tables were open to it too. Now whoever finds 64 runs merges them itself before it ingests (`store::make_room_to_ingest`).

**Left.** A whole folder put back from an old copy is consistent, so [only its caller can tell](../wallets/old-copies.md). A block is checked only when it is
read or merged. Power cuts are tested through the real programs, but none of those runs is long enough to reach a checkpoint; a
small writer that has one every few writes is cut 60 times instead. Books and tills in the earlier layout are refused, not converted.

**A merge that fails.** fjall does not say why, so at first one that failed on a full disk was taken for damage, and cost an archive a rebuild. Asking how much room is left would
not do, since a merge needs more than any fixed margin. So whoever hears of the failure runs each keyspace's merge again itself, and gets the real error. Both causes are tested, the full
disk on a real file system.

## The archive's own journal

**Problem.** The same wrong guess was still in the archive, and the black-box check found it. A replay ended at the first entry that failed
its checksum, and the newest file was cut there without a word. One flipped bit took 13,277 payments down to 2,584, after the validators had
pruned them. With its index whole, the archive instead advised emptying its folder.

**Telling damage from a tear.** Each sync now notes how far it reached, with the log's own `Mark`, before any validator is told. That is one more
sync of a folder each second. Looking for a whole entry after the bad one would not do alone: it misses the last entry and a shortened file, and a power
cut can leave a whole entry after a torn one. It is used only where there is no note, as in an earlier version's journal.

**Getting it back.** None of the others was built.

- *Write a peer's copy over the entry.* Archives journal in different orders, outcomes are their own, and a damaged entry does not say what it was.
- *Replay around the damage.* Later outcomes point at lost entries, and the index would no longer be a plain function of the journal.
- *Keep the start, and refill the rest from a peer.* It fails when the peer is damaged too.
- *Set the journal aside, and copy what is whole into a new one.* Chosen. One rename does it, the old bytes are never written, and the new journal
  is an ordinary one. Each log is copied up to the first thing that it lacks, and the ordinary refill fetches that. If the log then stops again, the archive starts
  again for another pass. All bundles are copied at once and a missing one is asked for by name, or two archives could wait for each other, one with a record and the
  other with its bundle. Past damage, entries are found by trying every byte, and a payer could have hidden one. At first signatures were checked only
  there, but then a forged record in another archive's backup counted as a vote. Now every record that is not yet held is checked, one at a time; what that costs was not measured.

**Left.** It needs room for a second journal. Every pass reads the whole old one, and the archive answers nothing meanwhile; that was not measured on a large one. Open
bundles wait in memory until the pass ends. Nothing rereads an archive's journal unasked, so damage is found only by a question, an audit or a rebuild. A sector that cannot be read at all stops a
salvage: copy the files with a tool that fills it with zeros.

**The same mistake elsewhere.** An export's log with a damaged length could be cut at the wrong place by the next extension, which now checks that the record before
the cut is the one that it should be. Its bodies, a bank's journal and books, and a till were already safe. A validator's or a witness's newest file and a purse are still cut at a damaged
header, and are refilled from the other of the pair or from the archives. The SDK's file drops only a last line without its end, but has no checksums.
