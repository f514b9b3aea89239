# Where a payment's time goes at full size

**The question, written before the run.** With 150 validators at round trips of 20 to 80 ms, 150 banks and 60,000 tills, at 120,000 payments a second, where do the
milliseconds between the round trip and the payer's p99 go? Do the machines compute, send, sync or wait, and why are the slowest validators slowest, with no fault and with the nearest 29 paused?

One machine cannot say. Its 32 cores carry 150 validators at about 5,000 payments a second, with no distance and no line between a validator and its witness,
and the earlier runs at full size kept only means, which cannot tell a busy machine from a starved one. The layout is the last one that met the aim, so that the two compare:
no smaller one has 150 validators with a machine each. The product's own wallets are left out, since one machine already shows that they stop near 500 a second.

## The answer

**The time goes in a queue before the slowest validators that a quorum needs, while most machines have cores to spare.** With no fault, the payer's p99 was 1,548 ms, against 87 that the distances allow.
The hosts were starved: a program with no cryptography, moving the same bytes, had a p99 of 408 ms on them, and 111 on the machines of the last such run. So these times do not show a regression, and do not rule one out.
They do show how the design behaves on uneven machines, which is the hard case.

The programs were those of `71bb985d`, with the lab's own payers and tills, on an open network with plain HTTP. There were 221 virtual machines with IFMA: 150 of six cores for validators and witnesses, and 71 of eight,
as in [the earlier runs](whole-scheme-at-full-size.md). Every run is below, and its report is in [runs/where-the-time-goes](runs/where-the-time-goes). `bench/breakdown.py REPORT` prints all of its stages and roles.
Every payment was confirmed, no run had a violation, the tills agreed and the books balanced.

| 120,000 offered a second; ms | Confirmed a second | Payer: p50, p99, slowest | Till: p50, p99 |
|---|---|---|---|
| **The limit, counted.** The 120th nearest validator is 80 ms away. A check, a sync beside a witness's 2 ms, and verifying the receipt add about 7. | | 87 | 90 |
| **The limit, measured** by the floor program, for 9 s: the median of 16 senders | | 152, 408 | |
| Its best sender; its worst | | 89, 102; 5,644, never | |
| No banks or tills, on cold machines, 5 s | 123,900 | 399, 922, 2,120 | |
| No banks or tills, 8 s | 119,300 | 356, 528, 796 | |
| **The whole scheme, 10 s** | 116,100 | **528, 1,548**, 8,816 | **721, 4,424** |
| The same with the nearest 29 paused from the first second on | **48,200** | 2,867, 14,680, 17,733 | 2,949, 14,811 |

### Each phase of the whole scheme with no fault

A phase's samples are bundles or log entries, and not payments. The last column gives each machine's mean time: the one that half of the machines did not exceed, that 90% did not, and the longest.

| Phase | Typical | Slowest 1% | Machines: half, 90%, last |
|---|---|---|---|
| The gateway takes the payment | 0.5 | 11 | 1.5, 2.3, 4.5 |
| It waits for the bundle's cut, and for room in the window | 16 | 268 | 26, 36, 52 |
| It checks and packs the bundle | 4.5 | 22 | 5, 6.8, 11 |
| It writes the bundle to 150 links | 2.8 | 63 | 5.3, 11, 13 |
| **It waits for 120 votes** | **406** | **884** | 398, 462, 581 |
| — the round trip to the far third | 80 | 80 | |
| — a validator checks signatures | 9.9 | 63 | 11, 21, 45 |
| — it syncs, and at the same time | 5.1 | 56 | 9, 18, 54 |
| — it waits for its witness | 16 | 237 | 25, 65, 224 |
| — **by subtraction, queues in sockets and before the checks** | **about 300** | | Nothing times them |
| The gateway checks votes, and replies | 1.1 | 23 | 2.5, 4.9, 11 |
| A delivery node checks the receipts | 16 | 251 | 34, 62, 73 |
| It sends them | 3 | 27 | 5.9, 9.1, 10 |
| The till's whole wait after its payer's | 139 | 3,686 | The nodes' p99: 1,100 to 5,500 |

### What the machines did meanwhile

Each figure is the median machine's, and in brackets the 90th percentile's, from Linux's counts over the load. The medians of a row need not add up to 100.
Sending is the kernel's time, which includes the tunnels between the machines and the file system.

| Percent of the time | Computing | Sending | Withheld by the host | Idle | Disk busy | MB/s in, out | Threads waiting for a core |
|---|---|---|---|---|---|---|---|
| Validator with a witness | 38 (46) | 21 (24) | 12 (30) | 25 | 25 (31) | 68, 37 | 1.6 |
| Gateway | 13 (14) | 21 (21) | 21 (38) | 47 | 0 | 5, 366 | 0.4 |
| Delivery node | 29 (33) | 21 (24) | 20 (49) | 33 | 0 | 87, 172 | 1.4 |
| Archive | 36 (40) | 35 (35) | 10 (19) | 19 | 5 | 42, 57 | 8.7 |
| Seven banks | 28 (33) | 15 (17) | 11 (28) | 44 | 18 (26) | 38, 0 | 1.7 |
| Wallets and tills | 23 (27) | 22 (24) | 22 (40) | 35 | 0 | 67, 4 | 2.1 |

No thread of any node used over 0.61 of a core. With 29 paused, the validators that kept up were 55% idle and the gateways 71%: they waited for the slowest validator.

### Why the last were last

| Validators, by their medians | How many | Share of the payments stamped | Withheld; from its witness | Idle | Checking, ms | Witness, ms |
|---|---|---|---|---|---|---|
| Kept up | 86 | All | 8%; 12% | 29% | 8.6 | 19 |
| Fell behind, with under 98% | 64 | 87% | 18%; 10% | 15% | 17 | 39 |
| Alone on its machine, and neither that nor its witness's lost 10% | 16 | All | 6%; 6% | 32% | 8.2 | 12 |
| One of the two machines lost over 25% | 47 | 88% | 25%; 28% | 16% | 15 | 43 |

- **Slower machines.** A quorum can spare 30 validators, and 64 were behind, so the rest of those set the pace. A validator's time for checking follows what its host withheld (correlation 0.72), and its wait for the witness follows the worse of the two machines (0.57).
- **Waiting for another.** One starved machine slows two validators. Validator 26 was 58% idle and checked in 6 ms, yet stamped 63% of the payments, because its witness's machine had lost 63% of its time.
- **More work, by the layout's fault.** The script shares validators out by a speed test of one second, and so left ten machines without one and gave ten machines two. Of those twenty, eighteen fell behind. Without them 46 were still behind.
- **With 29 paused there is one to spare,** so the second slowest of the 121 sets the capacity. For each of the six that waited longest for their witnesses, one of the two machines had lost over a quarter of its time, and four of them shared a machine with another validator.
- **The tills' tail was the delivery nodes'.** The three whose hosts withheld 40 to 51% had a p99 of 3.7 to 5.5 s after the payer, and the five under 12% had 1.1 to 1.5 s. Some 17,000 streams were opened anew, and 132,000 receipts came from the archives, which probably explains why those were busy.

## What to do about it

1. **Give each validator less to do, so that fewer than 30 are ever behind.** A validator took 19.7 µs a payment here, and 13 to 15 on quieter hosts. A fifth of its machine goes to the kernel, moving about 100 MB/s and writing 90.
2. **Shorten the line to the witness, or wait for it less.** It is the widest spread of any timed phase, from 25 ms at the median machine to 224 at the last, and it doubles the machines on which each vote depends.
3. **Time the queue before the checks.** It is three quarters of the wait, and is known only by subtraction. The window lets new payments fill a wide limit, so a network that is just at its capacity keeps a standing queue of about 200 ms:
   without banks or tills every second's p99 was 480 to 650 ms, while all of the load was confirmed.
4. **A slow delivery node must not cost its tills seconds,** nor send them to the archives.
5. **Measure the floor first, and give each validator its own machine** (`weights` of 1). The floor takes 25 s, and would have shown before any run that these machines could not meet 300 ms.

## What went wrong

- The floor's first run is void, because its receivers were stopped before the senders had finished: connecting to 150 of them in turn takes 7 s. It also kept most machines from the next meeting, which wasted a minute.
- The first guess was that one thread would be full, such as the stamper or the relay. None was.
- `bytes_per_payment` of a whole-scheme run includes the funding, so it is about twice the truth. The run without banks has the true 728 bytes for a validator and its witness.
- The 221 machines were held for eleven minutes, which is 278 core-hours.
