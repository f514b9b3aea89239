# Three ways to test the whole, and what each needs

**Problem.** Beside the simulator, the lab and the black box there were slow motion, five one-off scripts, three imitations of
power loss and four scripted lying validators. Each had to follow every change of the wire or the disk.

## Scripts

`bench/slow_motion.py` with its C library, `far-reader.py`, `narrow-links.sh` and `small-gateways.sh` were last in commit `53a01c0`.
Each stood in for machines that we did not have, and slow motion had been wrong where it mattered: 124 ms with 29 frozen and 213 ms
with 150 gateways, against 369 to 500 ms and 11 s on separate machines. The simulator now has finite processors and links, and
`bench/machines.py` has a scenario for each of their cases but narrow links.

`bench/long-outage.py` was last in commit `22ec79e`. At first it was kept, because it needs the victim's log out of the page cache and the
time of its first vote, which only that run seemed to want. But every restart wants the second. So the lab now has the fault `reboot` and
reports `restarts`, on one machine or many, and the long outage is a case of `one-machine.sh`. The script's table of memory over time is gone;
the report has each role's peak.

`restart.sh` and the validator's `synthetic.rs`, which made its log, were last in commit `514e162`. They were kept for a while because they made an hour's
holes in a minute. Their cases are now `restart-reboot`, `restart-empty_disk` and `holes` of `one-machine.sh`, on a log that real payments made.
The price is that `holes` takes the whole hour. It has not been run.

## Stand-in networks

The stall, relay and courier models are now cases of the simulator. The reader's and archive's tests, and the archive's benchmark, take their validators
from [one crate](#liars). The two benchmarks (`crates/reader/examples/peak` and `crates/archive/benches/peak`) test no promise. Each feeds one real process the
logs of 150 validators at the peak on one machine, where the lab would need some 700 cores and the simulator counts no real CPU time.

Not folded:

- The reader's benchmark keeps its own logs, already encoded and with times of arrival. The shared validator encodes as it sends, which would count as the reader's CPU.
  It and the reader's tests each have a stand-in archive.
- The audit's `Transcript` and the reader's `Stage` are lists of records from `Sample::record`, and speak no wire.
- The wallet's tests imitate gateways, banks and archives over HTTP and links, and no validator.

## What a run on separate machines costs

A minute of the full layout is 12 core-hours, so the time between runs counts. It is now about 6 s on 11 small machines: a report is
made while the next network starts, and the lead-in is 3 s. A collapse used to last as long as a reader came any nearer to the
shards. Now the shards and then the readers each get a fixed time, and a reader that is stopped still saves what it saw, so the
run fails with figures.

Two things that a rehearsal showed. The machines' clocks were 60 ms apart, which goes straight into the payee's latency, so set them
first. And the one-second test of a machine's speed gave 0.61 and 1.28 on machines of one kind, so give `weights` where runs must compare.

## Liars

There were six: in the archive's and the end-to-end tests, the reader's tests and the lab, and two in the simulator. The first guess was that they could not be one,
since the lab's must keep up with the peak and the simulator's has no sockets. But each was one of two things, and neither needs I/O. Both are in `crates/stand-in`:

| | What it is | Driven by |
|---|---|---|
| `Validator` | A signed log with chosen contents, and its answers | The reader's tests in virtual time; the archive's and the end-to-end tests on real links; the simulator, whose seed writes the script |
| `Liar` | What a `Conduct` does to a validator's words, be it real or scripted | The lab, the simulator under load, and the reader's tests |

Each driver still chooses when to lie. The simulator's seeded liar also keeps its own false votes and bodies, which draw on the dice: folding them into `Conduct`
would have changed every seed. With this and the disk below, 300 seeds gave the same 815,000 lines of trace as before but for one type's name, and five loads with liars the same figures.

This saved no lines. The shared crate, with its documentation, is about 110 lines longer than what it replaced. The gain is that the wire has one imitation to follow it.

## Power loss

There were three imitations, and there are two.

**The store's `FaultyDisk`** replaces `MemoryDisk` and the lab's disk. The objection had been that `MemoryDisk` held two copies of every file, 3 GB each for a minute at the peak.
But it need not: the lab's way, of keeping only the bytes that an unsynced write replaced, gives the same outcomes, over memory or real files. A cut is either drawn from a seed,
or is the lab's, which loses all but a part of each file's oldest unsynced write. Old and new were given the same 30,000 random series of operations with 224,492 cuts, one series in twenty on real files,
and agreed on every byte and error. The lab's cut gained two things: it tears at 64 bytes and not 512, and a file whose removal was not synced comes back. It has not been run at the peak since.

**`power.c`** stays. It replaces `fsync` in an unchanged program, so it alone tests what lies below or beside the store's `Disk`: real syncs, renames and the names of folders.
It cannot take the other's place, since it copies a whole file at every sync and never tears a write.

Four syncs were left out, one at a time, at `e353120` and at `250dfad`. The same tests failed at both, and at the second also one that was new.

| The sync left out | Tests that failed on `FaultyDisk` | Tests that failed on `power.c` |
|---|---|---|
| Of a log's records | 7, the simulator among them | 4 |
| Of a new segment's name | 4, the simulator among them | None |
| In `RealDisk` itself | None | 4 |
| Of a file that is renamed into place, such as a key | None | 1 |

**The lab's test of a power cut passed with all four, before and after.** Only its validators lost writes. Witnesses were just killed, so they gave back whatever was lost.
Now witnesses are on `FaultyDisk` too. One copy can still cover for the other, so a second test empties every validator's disk as its witness loses power, with segments of 16 KiB.
Both pass with every sync in place. Each case was run once:

| The sync left out | Every machine loses power | The validator's disk is lost as well |
|---|---|---|
| Of a log's records | Fails | Fails |
| Of a new segment's name | Passes | Fails |
| The witness's, before it answers | Passes | Fails |

Each failure was of validators that stopped, and of payments never confirmed. The other two syncs lie below or beside `Disk`, so only `power.c` can show them.
