# Faults at 120,000 payments a second

> An old record, kept as it was written. "The present code" in it is the code of that day, before [one design for overload](../overload/overload.md).
> [docs/performance.md](../../docs/performance.md) has the current figures.

One run of each, on separate machines at round trips of 20, 40 and 80 ms, judged by the lab's checker. **No run had a violation, and every honest
payment got its receipt.** The names are scenarios of [bench/scenarios.py](../../bench/scenarios.py). Most faults strike the nearest f validators at second 10
of 30, for 10 s. The target is that the slowest payment takes under 1 s.

## 150 validators

On the [machines of the reference run](separate-machines.md#the-machines), whose hosts were short of CPU. f = 29, commit `8b38f87`.

| Fault | p99, ms | Slowest, ms | Over 1 s | |
|---|---|---|---|---|
| `cut` | 569 | 749 | 0 | met |
| `liars`: they fork, backdate, postdate and withhold | 191 | 406 | 0 | met, for payers. Readers had evidence against all 22 who signed anything false. |
| `killed` | 606 | 3,033 | 11,288 | **missed** |
| `disks`: half wiped and half rolled back | 934 | 2,493 | 28,206 | **missed**. No evidence against any, and none stamped a rival of its earlier payments. |

In both misses the validators that fell furthest behind were on machines that lost a quarter of their time or more, as in [the frozen runs](separate-machines.md#faults-at-the-peak).

**Payees were slow with liars:** p99 was 1.3 s at one reader and 10.9 s at the other, though both confirmed everything. The withheld logs came back and
made readers narrow every range again, and the second reader's machine was short of CPU throughout. [That was mended](../readers/payees-and-liars.md) and measured in a
benchmark, but this run was not repeated. A payment whose quorum rests on hidden votes can still take its payee 2 s.

## 29 validators

Commit `8c7f37d`. Each validator had a 4-core machine, shared only with another's witness, and there were six gateways on 6-core machines. f = 5 and α = 23, so with five out
there is one vote to spare, just as with 29 out of 150. **This is a smaller committee than the target's**, and so less likely to hold a starved machine: no validator's lost more than 8% of its
time, but for one that lost 17 to 20% in the first two runs. The reports are in [runs/29-validators](runs/29-validators).

| Fault | p99, ms | Worst second's p99 | Slowest, ms | Payee's p99 at two readers |
|---|---|---|---|---|
| None, for 8 s, on machines just started | 153 | 166 | 187 | 352, 403 |
| None, for 60 s, the last run | 120 | 124 | 174 | 202, 124 |
| `killed` | 162 | 245 | 290 | 688, 393 |
| `cut` | 148 | 207 | 248 | 211, 165 |
| `liars` | 122 | 132 | 164 | 340, 200 |
| `disks`, with 2,306 rivals of payments stamped before | 138 | 213 | 269 | 676, 324 |

`frozen` has five frozen for 30 s, five skewed by ±2 s and a gateway killed. It ran alternately with `1271b2e`, from before [hedges were held back](../overload/needless-hedges.md).

| `frozen`, three runs each | p99, ms | Worst second's p99 | Slowest, ms | Hedges | Validator, MiB |
|---|---|---|---|---|---|
| `1271b2e` | 186, 198, 177 | 367, 362, 326 | 400, 392, 338 | 45,862, 67,863, 45,178 | 679 to 688 |
| `8c7f37d` | 184, 182, 157 | 274, 362, 270 | 322, 395, 378 | 2,897, 1,777, 545 | 444 to 457 |

![Latency in each second of the worst of the three](plots/29-validators-frozen-1.svg)

**Both versions meet the target here**, so it is the machines and the smaller committee that made the difference from the runs above, and the code's gain in latency is within the noise.

**Payees miss their 200 ms** in most of these runs, in both versions: under `frozen`, 171 to 639 ms now and 186 to 569 before. In the two runs that were looked into, the tail was a few single seconds in which a reader fell
up to 870 ms behind, the worst of them as the nearest validators were killed. That was chance: [the reader's largest table doubled](../readers/reader-stalls.md) 9.7 s into every run. It has been mended, but these runs were not repeated.

The same machines also ran `frozen` once with **150 validators at 15,000 a second**, five to a machine: p99 was 281 ms, the worst second's 401, and the slowest payment took 459.

## 11 validators

Each on a 4-core machine with others' witnesses, and four gateways. f = 2, so with two out every other validator is needed. Commit `51ca04c`.
These ran before [the slow first second](../network/cold-start.md) was cured, and that second often holds the slowest payment.

| Fault | p99, ms | Slowest, ms |
|---|---|---|
| None, for 15 s | 342 | 624 |
| `killed` | 307 | 481 |
| `paused` | 297 | 489 |
| `cut` | 326 | 466 |
| `busiest-gateway` killed | 242 | 388 |
| `liars` | 208 | 405 |
| `stepped`: two machines' real clocks, by ±2 s | 259 | 397 |
| `disks` | 287 | 458 |
| A flood of 450,000 forgeries a second | 330 | 483 |
| A flood of 48,000 status queries a second | 309 | 454 |
| A flood of clients that never read | 358 | 666 |

While clocks were stepped, no second's p99 was over 138 ms, against about 115 before. In `disks`, 2,296 rivals were sent of payments that both struck validators had
stamped before they lost their disks, and neither stamped one.

The `liars` run **failed the lab's check that readers converge**, on 26 double spends. Each had a receipt that rested on a liar's vote, and across machines the lab did not yet
show readers such receipts, as it does on one. [That was mended](../testing/lab-faults.md), and the run at 150 validators passed the same check.

| Outage | New payments under 1 s again | The slowest of the backlog | Missing afterwards |
|---|---|---|---|
| `no-quorum`: four killed for 5 s | 2 s after they were started | 13.8 s | Nothing |
| Every validator, witness, gateway and archive machine really lost power, with its unsynced writes | 3 s after they were started | 9.2 s | Nothing |

## A long outage

`long-outage`, on the same 11 at `817b071`, with no archive. One validator was killed at 14 million accounts, missed 72 million payments in 600 s, and was started with an
empty page cache. All 91.2 million payments were confirmed, at a p99 of 127 ms. The slowest took 473 ms while it was down, and 280 ms after it was started. Both readers showed its gap.

It was ready to vote after **10.7 s, which misses the 10 s**. (An earlier version, on a quieter machine, had taken 6.3 s.) Replay was one busy thread, so reading and hashing now run
ahead on others. On that same log and machine, with no load and an empty page cache, the start then took 8.7 s where the old code took 13.5 s, one run each.

The whole outage was then run again at `5c35d8f`, on other machines: six validators, so that all the other five were needed, with no added delay. The validator was ready after **6.0 s**,
with 13.9 million accounts and an empty page cache, and the reader showed its gap. All 91.2 million were confirmed, at a p99 of 291 ms. The slowest took 654 ms while it was down,
and 303 ms after it was started.

A [packed range table](../validators/holes.md#cost) then made a start take 9.7 s with a warm cache, and [that was mended](../validators/restart-time.md). The whole outage was run a third time at `e7a6768`, **on one shared machine**
with four validators and no added delay (`bench/long-outage.py`, [report](runs/long-outage-one-machine.json)). The validator **voted 2.0 s after its process started**, with 13.9 million accounts and its log out of the page cache, and declared its gap.
All 101.3 million payments were confirmed. The slowest took 395 ms while it was down, and 132 ms in the 15 s after its start. Before the kill one took 874 ms, and p99 over the whole run was 399 ms, with the load generator itself up to 421 ms late.

At `250dfad` it was tried on a 32-core machine without IFMA, cut to 790 s, and was stopped after 900 s with no report. `restart-empty_disk` there showed why it might be: the load generator needed 114 µs a payment
and ran 24 s late, and 2.8 of 17.4 million payments had no receipt at the end, with no violation. Even so the emptied validator voted after 3.5 s.
At half the peak (`--rate 60000 --seconds 385`, with a `reboot` at 245 s for 120 s) all 23.1 million were confirmed, at a p99 of 107 ms. The validator voted after **4.6 s** and the reader showed its gap.
The mean of the four validators' peak memory was 602 MiB.
