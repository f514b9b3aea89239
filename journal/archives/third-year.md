# A network in its third year: the plan

Everything replays from the first record. At 100 million payments a day and 150 validators, an archive grew by 0.57 TB a day, a new one took weeks to fill after a year, and so did a lost index or an audit.
This entry designs the whole remedy, so that no step has to be migrated by a later one. It deletes no history, weakens no promise, and adds nothing that validators must sign.

## What stays fixed

1. **An entry's address never changes.** The index, cursors and the journal's own entries point by address.
2. **A period is written once, and needs nothing else to be read.** It is only ever read by ranges, through `store::Disk`.
3. **The index is a function of the journal,** so any change to it is a rebuild and never a migration.
4. **A cursor's date means the same everywhere,** and says nothing of how a journal is laid out.
5. **Whoever keeps a signature has checked it.** See step 2.

## The steps

| | Step | State |
|---|---|---|
| 1 | [Cursors with a date](dated-cursors.md) | Done |
| 2 | Each signature is checked once | Done; its goal is missed |
| 3 | [Periods](periods.md), and a smaller index | Done; its goals are missed |
| 4 | [Periods in cold storage](cold-storage.md) | Done |
| 5 | An index for each period | Replaced by a stored copy of the whole index. A lost one comes back, but the local disk has no bound. |
| 6 | A new archive that serves the present first | Done for a replaced disk, from that copy. Designed for an archive with a new key. |
| 7 | [`audit --since`](../banks/auditing-one-period.md) | Done |
| 8 | Votes through later seals | An option, for a later format |

### 2. Checking an old log

The idea was to check only the last signature of a run, since its hash names all before it. That shows what the run *says*. It does not show that the other signatures are sound, because no hash covers them.

- A lying archive could spoil every signature but the last of each page. A new archive that copied it would look whole, and could make no receipt. After two more disks had been replaced, no copy would be left.
- A lying validator could spoil the signature of just the seal that convicts it. An audit would then find an offence that it cannot prove, in an export that only grows.
- An archive stops at any record, and gives that seal to validators, in expiries and to cuts.

So archives, readers and exports check each signature as it comes in. Checking later in the background costs the same, and leaves a time in which the only sound copy can be pruned.
What can go is the audit's *second* check, when it reads back what it has just fetched. There the last signature of each run is enough (`audit/src/chain.rs`). An export from an earlier run is still checked in full, since it has no checksums and a changed byte must be named.

The premise was also off. A signature in a batch of one key takes 3 to 4 µs with IFMA. The 29 to 42 µs a seal that had been measured were mostly starting up, and at ordinary load mostly the stamps: hashing them takes 3 µs a seal, and an audit sorts each on disk.

### 4. Cold storage

[Its own entry](cold-storage.md) has what was built. Periods differ between archives, since each has its own order. So hashes do not let two archives share objects, and they should not: they are each other's copies.

### 5. An index for each period

This was not built, and [has flaws](cold-storage.md#what-is-left) that the plan missed. Merge layers only within a span of periods, and close the span with a filter for ids and one for accounts. A closed span is saved beside its periods with its checkpoint, so a lost index is built only from the last one, and the local disk has a bound.

- Tallies change after their period has ended, by late votes. A later span's row already hides an earlier one, so closed spans need no change.
- A closed span can leave out the ballots of a bundle that is wholly confirmed, since its period has them in a few neighbouring blocks. That takes about 400 of the 1,700 bytes a payment.
- A look-up by id reads one filter for each span. With a span a day that is a thousand in three years, so spans must be merged by month, or an id's date be given with it.
- `parked` and the scrubber's `wanted` walk whole tables, and must go by span. So must a salvage, which today copies everything for one lost outcome.
- Until then a new `LAYOUT` means a rebuild of all history. After it, old spans must stay readable, or be rebuilt behind a working archive.

### 6. The present first

This is only needed by an archive that has no cold storage of its own to start from.
The journal cannot take a log's past after its present: addresses rise with sequence numbers, and outcomes are announced in order. So keep two journals. The *present* begins each log an hour and a minute before the start, as after a skip,
and gives a `horizon`, which clients already understand. The *past* is filled from the first record by the code of today, follows nobody's deadline, and takes over when it has caught up. The present is then dropped, once its imported receipts are copied.

- Dated cursors make the change of journal cheap. The present must vouch for no date, which it does not after a skip, and must answer a cursor whose date is below its horizon with that horizon.
- It must not tell validators that it holds what it lacks, since they prune by a majority's word. Only the past acknowledges.
- `/ready` stays false until the past has taken over, so that no other disk is replaced meanwhile. Status by id says `catching_up` for an unknown id.

### 7. `audit --since`

`stamps::read` already walks between two cuts, and trusts the first. An export must be able to begin at a cut, as it does after a hole. The difficulty is a payment with votes on both sides of that cut. Later rounds have no deadline, so no overlap is enough.
`--save-cut` should therefore also write the payments that are undecided at the cut, with their votes, as a statement's register has them. Rivals and double votes across the cut are then found only among those, and the report must say so.

### 8. Votes through later seals

A vote could carry the few headers up to the next seal whose signature is kept. Archives could then keep one signature in sixteen, which would meet the goals for bytes and for checking: about 10 bytes a heartbeat, and 1,200 a payment, or 800 with step 5.
But a receipt would grow by some 300 bytes a vote, each kind of evidence that quotes a seal would need the same form, and every verifier in use would refuse such proofs. A period's `Packed` has room for a variant with no signature.

## Copying

The same benchmark and machine as for [periods](periods.md#measured). The goal for copying was four times the peak, and **it was not shown**.

| | Before | Now |
|---|---|---|
| An audit of idle logs, µs a seal | 13.5 | 9.1 |
| An audit at ordinary load, µs a seal | 37 to 42 | 32 to 33 |
| A lost index: idle, and at ordinary load, µs a seal | 4.8; 15.1 | 2.2; 9.1 |
| A lost index, times the peak | 1.4, 1.5 | 2.2, 2.7, 3.0 |
| Filling from one archive, times the peak | 1.6, 2.0 | 2.0, 1.9, 1.7; the last two with packing |

A replay now reads ahead on one thread, hashes bundles on all cores, and gives the index records in batches. Its busiest thread went from 5.3 to 1.5 µs a payment.

In copying, the busiest threads are the writer and the one that hashes a source's bodies, at about 2 µs a payment each. That would allow four times the peak on free cores, which were not to be had. The follower's own thread was as busy,
since it checked archives' pages itself while its two checking threads stood idle. That is mended, and each source has its own thread. Next would be to hash a source's bodies on several threads, and to take accounts' tags off the writer.
