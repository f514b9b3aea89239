# Starved gateways

**Problem.** At full size, 150 uneven gateways with a wallet for each payment had a p99 of 181 ms on `53645289`, and 639 on `241fc412`. We suspected a regression, or a starved bundler that its edges did not leave. It was neither.

## Where the 639 ms went

- Gateways answered requests at a p99 of 216 ms, and the reader saw the payments confirmed at 220. So the time was lost between gateways and wallets.
- There were 33,300 hedges. Gateways 12 and 13, which come next after 11, had 31,600 requests more than their share. Gateway 11 itself answered in 150 ms on average.
- Its machine had 10,581 TCP timeouts, and one of the load's had 5,126. Its bundles were answered only 10 ms later than the others', so its other paths were well.

All of a gateway's wallets ran on one machine. So one tunnel carried 3,000 receipts of 13.7 kB a second, which is 41 MB/s, and [a starved machine's tunnel carries about 40](../validators/the-slowest-validator.md).
Phones share no such path. `load --spread 4` now draws the same load on each gateway from four shards. That changes the measurement and not the product, and a bank's proxy would need such a line.

The run with 29 paused had another cause: validators took 397 ms to answer, on average.

The changes between the two commits act on copies and overload, except for a longer turn at the relay and a later resend to skipped validators. They ran in turn on 32 quiet cores, for 8 s each, with `bench/gateways.sh 150 120000 --shard 0/16 --uneven-gateways --standalone-percent 100`:

| | `53645289` | `241fc412` |
|---|---|---|
| p99, ms | 122.9, 122.9, 122.9 | 123.9, 124.4, 123.4 |
| µs a payment | 477, 482, 525 | 499, 493, 546 |

## Signs of life

An edge asks its bundler for a sign of life every 16 ms, as it forwards payments. If one is 30 ms late, new payments go to the next bundler until the first has been steady for 2.2 s.
What is already there stays until [the race](edges-and-bundlers.md#the-race) moves it. Moving it at once would send a parked backlog twice for a hiccup.

| One simulated edge's p50, p99 and slowest, when its bundler | Before | After |
|---|---|---|
| Stops for 60 ms in every 120 | 137, 200, 207 | 111, 124, 199 |
| For 150 in every 300 | 112, 244, 266 | 111, 124, 265 |
| For 400 in every 800 | 111, 207, 354 | 111, 124, 355 |
| For half of the time, at random, up to 200 ms at once | 110, 130, 343 | 111, 124, 343 |
| Hangs, as do all the others | 143, 627, 749 | 137, 575, 697 |

The first version made the last row 65 ms worse, since it watched the next bundler only after turning to it. It also showed an older flaw: one payment a second went to a hung bundler to see whether it was back, and the last of those before a lull took 6.4 s.
Now an edge watches all three while any falters, and sends nothing to one that has lost a race until that gives its sign of life.

Real processes gained less. These runs had `STUTTER`, a sixteenth of the load, 5 s, and 16 hardware threads of a busy machine. Shares count the payments over 200 ms, which is 100 over the usual median, against all sixteen shards'.

| | Before | After |
|---|---|---|
| The peak with no fault: p99; µs a payment | 110; 439 | 110; 408 |
| The peak, and a bundler stops for 150 ms in every 300: the share | 0.99, 1.08, 1.00% | **1.20, 1.14, 1.07%** |
| The same at 32,000 a second with 80 gateways | 1.19, 1.26, 1.08% | **1.07, 1.19, 1.07%** |
| There, for 40 ms in every 80: the shard's p50; its p99 | 108, 115, 112; 210, 182, 159 | 105, 107, 104; 161, 162, 156 |
| There, the busiest edge for 150 in every 300: the share | 0.55% | 0.52% |

So long stalls gained nothing, and at the peak were a little worse. The race seems to have moved the edges already, and about a third of a bundler's own wallets, who are 2.5% of the load, must wait that long in any case.
Five earlier pairs of runs at the peak had a load average of 200 to 400, and show nothing: medians ranged from 118 to 1,761 ms.

## A stalled gateway's own wallets

They still wait, or hedge at 500 ms. So **the aim of under 1% is missed** for a bundler that is stopped half of the time, in stalls of 150 ms. None of these was built:

| Option | Why not |
|---|---|
| [Forwarding their payments](legs.md#what-lost) | A stopped process forwards nothing, and in the run above the receipts would have taken the same full path. |
| A gateway that notices its stalls refuses new payments, which then go to the next at once | When all stall, as on one busy machine, every payment would become a retry. A client with one address would get errors in place of late receipts. |
| An earlier hedge | A lone wallet cannot tell a slow gateway from slow validators, and [would double their load](../overload/needless-hedges.md). |

## No cheap CPU was left

A lone gateway at 7,500 a second took about 200 µs a payment: 79 on the wallets' threads, 73 on the relay's, and 47 on the writers'. The kernel had 41%, of which a quarter was the receiver's work on loopback. Signatures had 13%, and switching and waking threads about 17%.
No other function had over 3%.

Waking each wallets' thread at most once a millisecond gave 180 and 204 µs, and two threads in place of three gave 176 and 208, against 205 and 194. That is within a busy machine's noise, and each costs latency or capacity, so neither was kept.
