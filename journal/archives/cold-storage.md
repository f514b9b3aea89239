# Old periods in cold storage, and a start from there

**The problem.** An archive kept everything on its own disk, which grew by 170 GB on an ordinary day. A lost index was built again from the first record, and an empty disk copied everything from the others,
so both took time in proportion to the network's age. The aims were a bound on the local disk, and at most twice the time for ten times the history. These are steps 4 to 6 of [the plan](third-year.md).

The second aim is about met, at the small sizes that were measured. **The first is met for the journal, and missed for the index.**

## Options

| Option | Verdict |
|---|---|
| Two journals, so that a new archive serves the present and fills the past behind it, as the plan had it | It needs new rules for horizons, cursors and acknowledgements, and a change of journal under load. It does nothing for a lost index. Not built. It is still the only design here for an archive with a new key. |
| An index for each span of periods, with filters, in cold storage | See [what is left](#what-is-left). Not built. |
| A backup like [a bank's](../banks/backup.md): every file, every ten minutes, with the growing one up to its present end | At the peak it would store the newest gigabytes twice, plain and then packed, and it needs a timer. Not built. |
| **Store only periods, and publish a copy of the index once the stored periods reach its checkpoint** | Chosen. |

Only files that never change go to cold storage. The index's files are taken and stored at once, but a *catalogue* names them only when the packing has passed their checkpoint, two or three periods later. The next copy is taken then.
So a catalogue is always a whole archive, as it was some periods ago. There is no timer, and what a restore must replay or fetch is bounded in bytes: three to six periods.

**Why it is safe.** What comes back is the archive's own old disk, and any start may already be from an old disk. So there is no new rule about what it may say: it answers `catching_up` until it is level, and is marked as refilling, like an empty one.
The catalogue is under a MAC with the link key, and names pieces by hash. Storage that shows an older catalogue only makes the disk older. One mechanism thus gives the lost index and the lost disk.

[moving.rs](../../crates/archive/src/cold/moving.rs) has the order of the steps. A period leaves the local disk only when a catalogue names it and it has been read back.

## Who waits for cold storage

The plan said that a slow object must read as unreadable, and never as damaged. But the scrubber takes any failed read for damage, and the writer stops at one. Instead of teaching each caller a new error, **a read waits until the storage is back,**
unless its thread says that it is in a hurry. Then an outage is no error that anyone can mistake. Three callers are in a hurry:

- A client's question. It gives its place in its pool to the next, so that slow reads of the past hold up no question about the present, and gets 503 after 5 s.
- A review that is simply due, since it comes up again. It waits a second at most, for one payment at a time.
- The scrubber's search for where the last twenty minutes begin.

An object that is missing counts as damage only if the place has some other object. An empty folder is how a volume looks that is not mounted.

## What I got wrong

- **I thought that the present never reads the past.** A test with the storage away showed that packing had stopped. The scrubber shares that thread, and found its starting point by halving each whole log. Readers that start at a given time used the same search. It now steps back from the head.
- **Three more things grew with age,** and would have read cold storage at each start. The search for validators' newest seals went back to the first record if one log had ended, and now stops at the checkpoint. Bundles that were once parked stayed in that table for ever. And the check for short files read each period's length.
- **Removing `index` is how an operator orders a salvage,** and the stored index would have undone the order. It is not used for a journal with known damage. Nor is it used after a second damaged index, since it may have the same damage.
- **An audit through S3 failed** on the longer history, and passed on the shorter. A page of one log had 2,048 records, which lie scattered over 36 MB of periods, and eight such pages at once do not fit the cache. I did not capture the auditor's error, but it waits 10 s for a page.
  A page from cold storage now ends with a fixed window of the journal, so logs that take turns share their reads. The audit then took 65 s, at the usual 36 µs a seal.
- The benchmark stalled on long histories. I blamed scripted validators for sending a whole log before any body, and gave them ten seconds at a time, which changed nothing. They keep only the newest 100,000 bodies.
- With `AUDIT=0` most payments are unsigned, and an archive that refills can convict most of the validators of voting for them. One restore took 90 s so, while the machine was also out of memory. The figures below are with signed payments.

## Measured

[The manual](../../docs/performance.md#an-archive-at-the-peak) has the table. It is from `benches/age.rs` with a release build of a draft, which lacked the window for pages and fetched the index in another order. The machine's load was 75 to 190 on 32 cores, so CPU times say more than wall times.

| CPU seconds, with 16,198 payments; with 161,980 | No cold storage | A folder | S3, 20 ms away |
|---|---|---|---|
| A lost index | 3.0; 24.4 | 1.4; 1.9 | 3.1; 1.2 |
| A lost disk | 8.7; 56.8 | 2.3; 3.7 | 4.5; 2.6 |
| The first filling, moving included | 9.8; 61.2 | 10.3; 59.2 | 10.6; 57.1 |

The lost disk with a folder took 2.2 times as long by the clock, which misses the aim, and 1.6 times the CPU. How far the stored index is behind varies from three to six periods, which is as large an effect.
The finished code, in a debug build, took 3.7 and 5.6 s for the longer history on S3. An old receipt from there took 77 ms at the median, against 6 from a local period.

With ten seconds of the peak and periods of 32 MiB, filling took 13.4 µs a payment with a folder and 10.1 without, in one run each. So moving costs up to 0.4 cores there, at a low priority. Its effect on the latency of questions at the peak was not measured.

Faults were tried on the real programs, besides the tests:

- A devnet's archive had its data and its cold storage on two small volumes. In 70 s it met 12 kills, 4 lost indexes, 9 lost disks, and 16 and 14 times a full volume. It then gave all 55 receipts, and its audit had the validators' digest.
- The lab ran the whole scheme at 2,000 a second for 45 s, with three archives that kept no period. They were killed, lost power, were put back from a snapshot, and twice lost their disks. All 90,000 payments confirmed, with no violation.
- A bank without `data`, beside a server that never answers, stops 0.1 s after SIGTERM, and otherwise is ready after 10.3 s.

## What is left

**The index is not bounded,** and I no longer think that it can be without a change of the protocol.

- An id has no date. To say that it has not seen one, an archive must search all history, or keep a filter of at least two bytes a payment. A filter does not help the tables by payer and payee, in which nearly every active account is in every span.
- Tallies are most of the index at ordinary load, and are keyed by address, so old files of them could go cold with no filter. I designed that and dropped it. A stamp on an old bundle changes its tally, on the writer's thread. One liar could
  then stall every archive with a round trip for each stamp, and its stamps would widen each later file's range of keys, so that an old receipt read them all. It needs late stamps to be set aside by log first.
- A weaker form of that exists now. A liar's *first* vote on a payment in an old bundle makes the writer read that bundle. It must have prepared those bundles a day or more before.

**A restored index is read from cold storage until it has been fetched.** Each new bundle is looked for in every file of `roots`, so over a slow line the writer falls behind until those have come. They are fetched before other large files.
By arithmetic that is about a terabyte for each ordinary year, and half an hour at 500 MB/s, where a refill took weeks. So that part is still in proportion to the age, at a scale that the benchmark does not reach.
A bundle whose payments are newer than any in those files cannot be in them. To use that, the index must keep apart the bundles that are dated in the future.

- An outcome has no copy in another archive. So a lost object's bundles and records are mended, but feeds across it fail until it is put back or the archive is salvaged.
- A period that was mended before it was stored stays on the local disk, and a new disk gets back only what lies before it.
- The catalogue and the folder's list are written whole for each period. They grow by about 300 bytes a period, or 50 MB in an ordinary year.
