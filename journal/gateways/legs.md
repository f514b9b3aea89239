# The legs of a payment in a gateway

**Problem.** At the peak, 150 uneven gateways with a wallet for each payment had a p99 of 745 ms, against an aim of 144. Nobody knew where a gateway's
milliseconds went, or why 150 of them took 2,700 µs a payment on one machine.

Runs on one machine used `bench/gateways.sh` on 16 hardware threads of an EPYC with IFMA, whose other 16 were overloaded. "Before" is `a6ac7ed7`. A figure is one run unless several are given.

## The run that fell from 819 ms to 328

We had guessed that wallets were opening their connections. But the median was 174 to 189 in every second, and p99.9 stayed between 668 and 885. Only the *share* of slow payments fell, until it was under 1%.
The two slowest shards, at 860 and 786, were those of the two bundlers whose machines were busiest: 84% and 78%, with 52% and 27% stolen. A bundler's own wallets are 2.5% of that load, so one starved bundler sets p99.
That its edges left it meanwhile is likely, but the report had no figures for single nodes. Reports now have each leg's p99 and its three slowest nodes.

## Where the time goes

These are means in ms. Legs that belong to a batch count its oldest payment, so the average payment has about half of `screen` and `wait`.

| Leg | One machine, before | After | Full size, before | After |
|---|---|---|---|---|
| `queue`: to the relay's thread | | 0.2 | | 0.4 |
| `screen`: an edge gathers and checks | | 3.1 | | 3.1 |
| `wait`: for the bundle | 15.7 | 14.0 | 17.3 | 14.2 |
| `pack` | 2.3 | 1.9 | 4.3 | 1.9 |
| `answers`, which includes `send` | 83.6 | 83.2 | 144.5 | 104.8 |
| `send`: to all 150 links, slowest validator first | | 1.4 | | 1.1 |
| `check`: votes | 2.1 | 0.3 | 4.3 | 0.4 |
| `reply` | | 0.4 | | 0.3 |
| The payer's p50 | 102, 104, 102, 101 | 100, 99, 103 | 180 | 127 |
| The payer's p99 | 128, 120, 116, 113 | 111, 112, 123 | 745 | 181 |

The two runs at full size had different machines. The second also had one validator to a machine, and other changes to validators, so most of its gain is not the gateways'.
Nine of its shards had a p99 of 145 to 158, and the others up to 212. The bundler with the most stolen time was slowest in every leg but `wait`.

## Each change

| Change | By itself |
|---|---|
| Check 96 votes while the far validators are still answering, and then only the 24 that are needed | `check` fell from 1.6 ms to 0.4, together with the next row. Exactly 120 votes are checked, where it was 128. |
| Run jobs on the relay's thread, for up to a third of its time | Four thread hops fewer. On a crowded machine `pack` fell from 3.1 ms to 1.6, and `check` from 1.6 to 0.5. |
| Wake the relay's thread at most 2,000 times a second | 5,400 context switches where there were 8,400, and the same CPU on loopback. It is kept for virtual machines, where waking costs more; it was not timed apart there. |
| An edge's relay runs on its wallets' threads, and sweeps every 108 ms, not 8 | The busiest edge had 18,700 switches and 2.0 s of CPU, against 26,400 and 2.3. |
| A turn at the relay is 128 payments, not 8 submissions | `queue` fell from 1.7 ms to 0.7 at an edge with 20,000 a second. |
| An edge with 512 payments at one bundler uses the next | That edge's p99 was 128 ms against 741, with the first four rows. Its three bundlers each took the same CPU. |
| An idle link has no timer. An edge asks ten validators a second, not 75, and the kernel probes its links after 30 s, not 2. | 150 idle gateways took 0.9, 1.1 and 0.9 cores, against 1.6, 2.1, 1.8 and 2.1. A validator gets 9 keepalives a second from edges, not 67. |
| A bundle is encrypted from where it lies | One copy fewer for each validator. Not timed apart. |

**A lone gateway on loopback gained nothing.** At 7,500 a second over HTTP it took 215 and 230 µs a payment, against 236, 212 and 248, and p50 stayed 93. The millisecond that `check` saves is lost in `answers`,
since a vote can now wait for a job or for the next wake-up.

## Where the CPU goes

Before, a third of those µs were the relay's thread and the writers, a sixth signatures, and the rest HTTP and its wake-ups. The floor is 106: 40 for the payment, and 4.3 ms for a bundle of 65.

The 2,700 µs were mostly small bundles. At 3,000 payments a second, 16 bundlers cut 550 bundles of five, and each cost 8 ms whatever it held. That is 1,500 µs a payment, and idle links were another 600.
An idle edge now takes 0.003 cores. An idle bundler takes 0.04, since it tells each validator twice a second that the line works.

On eight hardware threads a bundler held 62,500 a second at p99 126 ms (140 before), and on the shared 16 it held 90,000 at 154. On four it held 31,250 at 108 (119 before). There 62,500 was too much for both versions:
p99 was 5.9 s, against 3.2 before. At 31,250 a second a validator's credit lasts 0.5 s, the door's queue 1 s, a delivery node's queue 2 s, and the shelf 4 s, so no size was changed.
A sixteenth of 500,000 over HTTP, with its wallets and scripted validators, was beyond the 16 threads.

## What lost

- **A bundler that sends its own wallets' excess to other bundlers** is [a patch](bundlers-that-forward.patch). In the simulator its line carried a third of its load. With trials alone, p99 stayed above 600 ms for 4 s,
  because a trial waits in the same full line. Leaving without a trial, when a quorum of links queue alike, gave 342 ms in the third second and 214 in the fifth, against a limit of 250 from the third. Resting the line as well was worse.
  That last version also failed the rebound through uneven edges, with 2.8 s against 0.6, probably because full validators look the same as a full line. Round trips to other gateways could tell the two apart.
- **One thread for wallets** took 161 to 178 µs a payment against 212, since Tokio's workers wake each other. But `reply` doubled, and that thread would be full at about 20,000 a second.
- **One writer** had a fifth of the switches for nearly the same CPU, and `send` took 3.0 ms against 1.2.

## Not built

`wait` is the largest leg, and it is arithmetic: 16 bundlers share 1,000 bundles a second. If bundlers cut in turn, and each edge sent to whichever of four cuts next, its payments would save about 6 ms, and 12 at worst.
Edges would need each bundler's phase, and a bundler's own wallets would gain nothing. Checking payments before the cut would save 1.5 ms, and cost CPU for smaller batches.
