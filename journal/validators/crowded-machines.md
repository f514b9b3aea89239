# Why the tail grew on crowded machines

## The problem

At full size, with two or three validators on each machine of eight cores, p99 at the peak was 418 to 440 ms, where `fb2e9d43` took 240 to 305.
[The first run](../measurements/whole-scheme-at-full-size.md) left two suspects: format 2's bytes, and the threads that were added for [a million a second](a-million-a-second.md).

A validator's load does not depend on how many there are. So 30 ran on twelve such machines, at 120,000 a second from 16 gateways, for 6 or 8 s a run.
Machines with three were 91 to 95% busy, tunnels included. Other tenants moved p99 by a factor of two between runs of one build, so read the best runs as well as the rest.

## Options

Each cell has the p99 of every run, in ms. The two columns are different sets of machines, and the first was the slower.

| | First set | Second set |
|---|---|---|
| `fb2e9d43`: four checking threads, links on the stamping thread | 369, 255, 276, 291 | 383, 178, 172, 205, 328 |
| Six checking threads, and one for links | 463, 371 | 514, 279 |
| Four checking threads | 311 | |
| Two | 328, at 9% less CPU | |
| Six that give way to other threads (`nice` 10) | 512, 938 | |
| Three that give way | 395, 420 | |
| Written pages dropped from the cache, 2 MiB at a time | 377, 428; with `nice` 954, 532 | |
| A fifth thread only if 600 payments wait for each that is busy | | 342, 217 |
| A third only if 400 do | | 213, 262, 243, 514, 324 |
| The same, with links on the stamping thread | | 217, 160, 500, 272, 169 |
| A second only if 600 do | | 236, 309 |
| **A fifth only if 600 do, with links on the stamping thread** | | 408, 170, 228 |

Both suspects' work is small, but on a full machine every passage between threads waits for a turn. The thread for links added four to each vote, and about 15 ms to the median.
The fifth and sixth checking threads started whenever batches were slow, which is also when the machine has no cores for them. They made every batch slower still: 23 ms against 14.

So a validator with fewer than twelve checking threads serves its links as it used to, and further threads wait for a real backlog. Starting the third late was as good here, but by arithmetic it
would triple the time of a batch on a processor without IFMA, which needs four threads at the peak. `tallyline-lab run` now gives each validator threads for its share of the cores.

Format 2's 13% more bytes stay. They are the salt, and the run, which is both in the body and in the logged vote.

## Wrong guesses

- That checking threads should give way. The links, disk and witness did answer sooner, but in smaller pieces, so the machine had more work and filled up.
  Those runs and the ones that dropped pages also used a `rayon` pool, whose idle threads spin for about 4% of a validator's time. It was given up.
- That one unit of code generation for the signature library would help. It gave 1% or less.

## Cold machines

The first run on new machines had a p99 of 762 ms in one set and 9.5 s in the other, as the run at full size had. Their host backs memory only when it is first touched:
writing to new pages of the cache went at 370 MB/s, and to used ones at 3,900. A witness then takes 2.05 µs a payment, and not 0.95. Benchmarks on such machines need a run to warm them.

## Before the new threads

On one machine, `fb2e9d43` and `e3d14f9a`, which has format 2 and the old threads, had run in turn for 8 s. With 150 validators at 1,000 a second, p99 was 92, 108 and 185 ms against 99, 86 and 86,
and a validator took 97 to 102 µs a payment against 93 to 102. Six overloaded validators took 37.5 to 41.7 against 39.9 to 41.8.
