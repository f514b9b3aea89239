# A reader that is far behind, and a reader among liars

The figures are from `examples/peak` unless they say otherwise: 150 stand-in validators at 120,000 payments a second.

## Behind what validators keep

A reader paused for 30 s must be level within 15 s. The benchmark paused for only 4 s, and its logs could not be asked for again, so nobody knew. With
that mended the reader was level 11 s after a pause of 30 s. Then the stand-ins were made to keep only 10 s, as validators do in the runs on many machines, with an
archive 80 ms away that sends 200 MB/s. **The reader never caught up.** It read 0.1 s of the logs in 12 s, and asked the archive for almost nothing.

The archive counted as slower than any validator, and a validator that denied a body was penalised for a few seconds. With 11 validators, as in every test,
all were soon penalised and the archive won. With 150, the first penalties had faded before the last validator was tried.

| Change, each on top of the last | Level after (virtual time) |
|---|---|
| None | never |
| A validator is not asked for what it says that it has pruned, and archives get every other try after the third | not in 18 s |
| Requests leave in the order of the logs, not of their roots; after a denial the archive goes next | not in 18 s |
| Only a request counts as a try; 32 pages in flight, not 8, and asked for as soon as there is room | 17.3 s |
| A denial is followed by a wait of a quarter of the body's age, not by the full timeout | 10.5 s |
| A validator is followed again as soon as the archive has supplied what it pruned | 9.7 to 10.6 s |

The second and third rows looked like failures and were not: each moved the stall. Logs are read in step, so the slowest body in half a second of log sets
the pace, and that was always one of the half dozen at the edge, which few validators had yet shown.

On separate machines, with 150 validators at the peak that keep 10 s, the paused reader was level after 14 s, on two cores, with nothing missed (one run). On one machine, with
6 validators at 60,000 a second, its CPU was back to normal after 7 s.

An archive used to get what it lacked from other archives by code of its own, with five timers. It now uses this.

## When many fall silent together

When the nearest 29 stop giving bodies at once, a body was asked of one liar after another, with growing timeouts. The slowest payment took 486 to 520 ms in three runs.
A repeated request now goes to a stamper that has answered something since the last one left: 224 and 240 ms. (A third run had a stall of 512 ms before the lies began, on a busy machine.)
Asking twice as many at each try was not built. It takes five tries to get past 29, and fetches most bodies many times.

## At full size

With 29 liars who hid for 10 s and then forked, payers' p99 was 194 ms and the two payees' 2,327 and 1,458. The readers had two cores each, which were 84% busy with no fault.
Their worst seconds began when the hidden logs came back. Each log could then be read at 15 times its usual rate after a burst of 6,000 records, in the same queue of signature checks as
the logs that a quorum needed. All logs now share five times the peak, each after a burst of 333. A quorum that is behind is still read flat out.
The benchmark has too much CPU to show this, so it is inferred from the seconds in which the delay began.

In the next run, still on two cores, payers' p99 was 172 ms and the payees' 420 and 545. **The aim was 50 ms above the payer, so that is a miss.** It has two parts.

- While the liars hid, a payee's p99 was about 220 ms in most seconds, and a payer's 140 to 190. That is what payers get with 29 validators frozen, and very likely for the same reason:
  the payer counts the liars' votes, and the payee has to wait for nearly every honest one. No reader can mend that. The votes would have to come from the payer, as a receipt, or from its gateway.
- In the two seconds in which the hidden logs came back and the forks began, p99 was 390 to 640 ms, and the reader took 1.5 of its two cores. Reading those logs still more slowly would help here, and
  would delay a stalled honest log that a quorum needs. It was not tried then. [It has been since](work-that-can-wait.md), and the limit of five times the peak is gone.

The first run showed a check gone empty. The lab asks a reader who voted for a double spend 3 s afterwards, and the reader remembered votes for 2.8 s. Recent votes now have
half of 1,200 MiB, where they had a third of 900. Letting them borrow the share of undecided payments was tried first, and failed a test: the reader then
learnt too late that undecided payments were piling up, and forgot some.

## Where the CPU goes

About 1.5 cores: 0.6 for reading 30,000 records a second from sockets, 0.5 for checking their signatures, and 0.4 for deciding. So it follows the number of seals, and hardly the number of payments:
on an idle machine, 1.72 cores at the peak and 1.87 at twice the peak, with the same p99. That processor lacked IFMA.

| Sockets read every, turns every | Cores | p50, ms |
|---|---|---|
| 1 ms, 2 ms | 1.47 | 97 |
| 4 ms, 4 ms | 1.34 | 101 |
| 8 ms, 8 ms | 1.20 | 110 |

Both are now 2 ms. Checking only the last signature of a run of chained seals would save most, and was rejected: a receipt quotes each seal's own signature, so a liar could spoil the reader's receipts.

## Timers

The crate had 33 lengths of time, most of them one of the same few values under different names. `timing.rs` has eight, each with its reason. Merging them moved some by
up to a factor of two. One merge was undone, because a test showed that it changed when payments are sent again. The token bucket stays our own: it is overdrawn by costs that
are known only afterwards, takes refunds, and runs in virtual time.
