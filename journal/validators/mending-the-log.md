# Whose log it is, and mending it

## The problem

Three faults were found by reading, and each was then reproduced in `crates/validator/tests/rules/damage.rs`.

- A validator opened its old folder under another network file, and would have signed its old seals again under the new id.
- One damaged entry at a witness stopped the refill of an empty validator, even an entry that no replay needed. Nothing read a witness's log until then.
- A damaged record header in the last file passed for a torn tail, so every signed seal after it was dropped from that copy.

A fourth was known: a refill copied all that the other copy retained before the first vote, which is eight minutes for an hour at the peak.

## Decisions

**A folder names its owner.** An empty file, `validator-N-of-NETWORK.owner`, is made before the log. The hash chain binds the network too, but only from the second
entry on, and could not say whose the folder is. A witness on an empty folder has nothing to compare, so it is not ready until its validator has once agreed with it.
Archives and banks already had their network in their journals' first records.

**A refill starts at the checkpoint, and what it skips counts as damaged.** Skipped and damaged entries are then one case. Each copy rereads its log all the time,
128 entries twice a second, and asks the other for what does not read back, up to 8 MB at once. A client that meets a missing entry moves it to the front.

**Mended entries go to a second log.** Three ways were considered, and the last was built.

| | What is wrong with it |
|---|---|
| Write over the entry, as before | It needs the record's header to be whole, and cannot fill a stretch that was never there. |
| Rewrite the whole file, and swap it in | 128 MB for one bit, and a second transfer protocol with its own crash cases. |
| **Append the other copy's entry to a log of patches** | An index in memory, of 16 bytes a patch. Nothing is written over, so a mend cannot do harm. |

**A search finds the records after a damaged header.** Each header says how far the log was durable when it was written, so a later one proves that the damage is
not a torn write. Logs with no second copy still note their length, and stop at the damage.

## What remains

- Damage among the records of the very last sync cannot be told from a torn write. That copy is then an old disk, which the other one covers.
- Until a refill's older entries have followed, at about 16 MB a second, they have one copy besides the archives'. The ranges never depend on them.
- A payer can put bytes that look like a header into a payment. They are only searched if a write is torn so that a header is lost and later sectors are not, which
  file systems that set a file's length last never do. The validator would then refuse its folder, and be refilled.
