# The whole network on one machine, in slow motion

Superseded by the [simulator](simulator.md) and by [runs on separate machines](ways-of-testing.md). The scripts were last in commit `53a01c0`.
Slow motion gave 124 ms with 29 frozen and 213 ms with 150 gateways, where separate machines gave 369 to 500 ms and 11 s.

## The problem

A run of 150 validators at the peak takes some 700 cores, so it can seldom be made. Changes to sparing, hedging and bundle timing were judged by models and by
slices: 11 or 29 validators, or one gateway. But those rules depend on the size of the network, and several had never met 150 real validators.

## Options

| | What it leaves out |
|---|---|
| A lower rate | Bundles, batches and queues are all of another size. At 5,000 a second a payment costs a validator twice as much. |
| The model in virtual time | The shells, TLS, threads and readers. It has 11 validators. |
| Slow every clock down | One thread then seems 25 times faster, so no process is ever short of CPU. Not run. |
| **Slow the clocks, and make each thread wait out its own CPU time** | Real links and disks. |

`bench/slow_motion.c` is preloaded into the unchanged programs. Time runs normally while the network starts and the wallets sign, and then some 25 times slower.
Each process has four cores' worth of the slow time. A run of 6 s takes under four minutes on 32 cores, and about 60 GiB.

## Can it be believed?

The first full run gave a p50 of 195 ms and a p99 of 259, far worse than real machines. The host had much other work, three hundred processes share its caches, and the lab's delay is a proxy inside each validator, so a
payment cost a validator 20 µs and not 12.6. So only a share of the CPU time is charged, **chosen to bring that one figure to what real machines showed**. The reference run then gave a p50 of 103 ms and a p99 of 114, where
the quietest real machines had given 108 and 121. That is a fitted likeness, and no measurement of speed.

What it shows is whether the rules hold up at full size. It has no packet loss, no slow start, no stalled tunnels and no archive, and a sync always takes 2 ms.

**It cannot judge a narrow margin on a busy host.** The CPU that a payment costs moves by a tenth or more with the host's other work. In `cramped`, eight needed validators have about as much as they need:

| | p99, ms | Real cores busy |
|---|---|---|
| `d66b182` | 279 | 20 |
| `bfe4e1b`, twice | 938, 293 | 29, 27 |
| With [the overrun spared](../overload/sparing-slow-validators.md#the-backlog-that-a-quorum-inherits) | 963 | 28 |

The first two of those runs had 7 s of load with the freeze after 1 s, and the others 6 s with it after 2. The first 279 and 938 were taken for a regression. They were not evidence of one, though looking for its cause found a real flaw.

## What it showed

[The runs](../measurements/separate-machines.md#the-present-code-in-slow-motion) are the first of 150 gateways with 150 validators since [their causes were mended](../gateways/small-gateways.md). Before those, `4690bb8` ran for 4 s each, on a much busier machine:

| | p99, ms | Slowest, ms |
|---|---|---|
| `reference` | 114 | 122 |
| `gateways-150` | 201 | 274 |
| `frozen` | 258 | 348 |
| `starved`: the same, and eight validators stutter | 223 | 350 |
