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

`restart.sh` stays. It times a start on a log with an hour's worth of holes, which the lab would need an hour to make.

## Stand-in networks that stay

The stall, relay and courier models are now cases of the simulator. Two benchmarks still have validators of their own, the reader's
(`crates/reader/examples/peak`) and the archive's (`crates/archive/benches/peak`). They test no promise. Each feeds one real process the
logs of 150 validators at the peak on one machine, where the lab would need some 700 cores and the simulator counts no real CPU time.

## What a run on separate machines costs

A minute of the full layout is 12 core-hours, so the time between runs counts. It is now about 6 s on 11 small machines: a report is
made while the next network starts, and the lead-in is 3 s. A collapse used to last as long as a reader came any nearer to the
shards. Now the shards and then the readers each get a fixed time, and a reader that is stopped still saves what it saw, so the
run fails with figures.

Two things that a rehearsal showed. The machines' clocks were 60 ms apart, which goes straight into the payee's latency, so set them
first. And the one-second test of a machine's speed gave 0.61 and 1.28 on machines of one kind, so give `weights` where runs must compare.

## Liars

The end-to-end tests' liar and the archive's committee were both a log with chosen contents, served on a link. They are now one,
`crates/archive/tests/archive/scripted.rs`, and the tests that use them are unchanged. The other two cannot be that. The lab's liar
is a real validator behind a relay that holds its key, so that it keeps up with the peak. The simulator's has no sockets and no clock.

## Power loss

All three stay. Each way of dropping one made some test weaker.

| Imitation | Used by | Only it can |
|---|---|---|
| `MemoryDisk` | The simulator, and the store's tests | Repeat from a seed, keep any subset of unsynced sectors, and stop between any two steps |
| The lab's `FaultyDisk` | The lab, and the black box through it | Lose writes at the peak, since it keeps only what is unsynced |
| `power.c` | End-to-end tests of wallets, tills, banks and archives | Reach an unchanged program and its libraries, and forget the names of folders |

Putting `MemoryDisk` under the lab's validators would hold two copies of every log in memory: 3 GB each for a minute at the peak,
by arithmetic. Putting `power.c` there would copy a whole file at every sync, and would never tear a write.
