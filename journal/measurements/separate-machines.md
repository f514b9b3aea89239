# Performance on separate machines

> An old record, kept as it was written. "The present code" in it is the code of that day, before [one design for overload](../overload/overload.md).
> [docs/performance.md](../../docs/performance.md) has the current figures.

**At 120,000 payments a second with 150 validators, p99 from due time to verified receipt was 143 ms over two minutes.** An earlier
version, on quieter machines, gave 121 and 129 ms. The floor for that network with no cryptography is about 88 ms. With 29 validators
frozen at that rate, every payment is confirmed, but **the target is missed**: p99 ran from 449 ms to 32 s in five runs.

**The present code has not run on separate machines.** A recent version did [with 29 validators](faults-at-the-peak.md#29-validators), where p99 at the peak
was 120 ms, and 157 to 184 ms with a fifth of them frozen. With 150 it has run only [in slow motion](#the-present-code-in-slow-motion) on one machine, which is a rehearsal.

Every figure here was measured, with TLS, fsync, witnesses and every signature check on. The reports are in [runs/](runs).
[faults-at-the-peak.md](faults-at-the-peak.md) has the other faults, and [one-machine.md](one-machine.md)
the rest. The **baseline** is `71f8de6`, the first complete version.

| Target | Measured | |
|---|---|---|
| Payer's p99 ≤ 150 ms, every honest payment confirmed | 143 ms; all 14.4 million. Five runs of 10 s gave 139 to 156 ms | met, narrowly |
| No second's p99 over 300 ms | 215 ms in the worst second; the slowest payment took 335 ms | met |
| Payee's p99 ≤ 200 ms; past-perfect lag ≤ 250 ms | 140 and 157 ms at two readers; 101 and 123 ms | met |
| 29 frozen, 29 skewed, a gateway killed: p99 ≤ 300 ms, slowest ≤ 1 s | At best 449 and 926 ms, at worst 32 and 38 s | **missed** |
| Validator ≤ 17 µs a payment, witness ≤ 4 µs | With every payer new: 11.7 and 0.75 µs, on an earlier version. Here 12.9 and 0.95. Without IFMA, on another machine: 43 µs | met |
| Validator ≤ 1.5 GiB at 14 million accounts, flat | 1.34 to 1.43 GiB for ten minutes, at two of 11 validators that were looked at. With the present table, on one machine, 778 MiB after 4 minutes and 860 after 14 | met; still rising slowly |
| Full reader ≤ 2 cores, ≤ 50 MB/s | 0.9 to 1.2 cores, 40 MB/s. With 150 gateways: 1.3 to 1.7 cores, 49 and 51 MB/s. With 29 liars excluding at random, in a benchmark: 1.2 cores | met; borderline with 150 |
| Receipt ≤ 16 kB, verified in ≤ 3 ms | 10 kB, 0.7 to 0.9 ms. The reference run's largest was 14.9 kB, and after a hedge it can be 18 kB. From an archive 15 to 17.5 kB if packed, and 28 to 32 kB if not | met as a rule |
| Hot payer, hot merchant, hot gateway, burst, trickle ≤ 300 ms | 99 to 264 ms | met |
| 150 gateways ≤ 300 ms | 1,876 ms. [Its causes were mended](../gateways/small-gateways.md) and slow motion now gives 213 ms, but the run was not repeated | **missed** |

## The machines

102 virtual machines on shared hosts, with AVX-512 IFMA. Their traffic goes through tunnels that use the machines' own cores, over a core's worth
on each, and that now and then stall a link for 0.2 to 1.5 s. **The hosts were short of CPU:** in nearly every run some machine lost 20 to 40% of its
time to other tenants, and which one changed from minute to minute.

| Machines | Cores each | Run |
|---|---|---|
| 71 and 11, in three groups at round trips of 20, 40 and 80 ms | 8 and 4 | Two validators or one, and other machines' witnesses. About 60% busy at the peak. |
| 12 and 4 | 5 and 8 | A gateway, and its sixteenth of the wallets: there is no network between those two. |
| 3 | 8, 8 and 4 | An archive, and two full readers |

The layout was tuned over the first runs, by moving work off the machines that had lost most time. Those runs are reported too. Clocks were set to one
machine's, and [receive windows started wide](../network/cold-start.md). The programs were built with `--profile dist`.

1% of payments went through the HTTP API, each receipt verified alone. The fleet verifies every receipt. The lab's checker judged the full history of
about 30,000 payments and of every cheat, and compared a count and a digest of all payments at each reader. It found no violation in any run.

## The reference run

![Latency in each second of the reference run](plots/reference.svg)

| Commit | Machines | p50 | p99 | p99.9 | Slowest | Stand-alone p99 |
|---|---|---|---|---|---|---|
| `8b38f87` (plotted) | These | 118 | 143 | 163 | 335 | 142 |
| `c25d337` | 69 quieter ones | 111 | 129 | 191 | 417 | 129 |
| `800ebf6` | The same 69 | 108 | 121 | 191 | 368 | 122 |
| `a7f4027`, before [a fix to table growth](../validators/checkpoint-in-the-log.md) | The same 69 | 112 | 578 | 840 | 1,435 | 553 |

Much has changed since `8b38f87`, and the run has not been repeated: when [small bundles gather](../overload/rationing.md), when gateways [spare late validators](../overload/sparing-slow-validators.md#what-it-costs),
[hedging](../overload/needless-hedges.md), [seals in flight](../validators/seals-in-flight.md) and [the range table](../validators/holes.md).

The rows on different machines do not compare: on these, the earlier code is the slower, as the next table shows. Before the layout was tuned, three
runs of 8 to 10 s gave 1,950, 179 and 239 ms. The first was on machines that had just booted, with up to four validators each and a slower disk.

### Against earlier versions

Alternately, 10 s each from a cold start, with one load generator and one reader program. Cells give the runs in order.

| | p99, ms | Slowest, ms | Validator, µs a payment | Validator, MiB | Gateway, µs |
|---|---|---|---|---|---|
| `71f8de6`, the baseline | 827, 623, 758 | 1,302, 1,013, 1,288 | 17.6, 15.7, 15.4 | 550, 504, 494 | 14.2, 12.3, 12.2 |
| `8b38f87` | 139, 154, 147 | 165, 239, 243 | 12.6, 12.6, 12.4 | 329, 331, 330 | 8.8, 8.7, 8.5 |
| `132d720`, the code of the 129 ms run; twice only | 206, 356 | 277, 515 | 14.3, 15.2 | 339, 373 | 9.1, 9.4 |
| `f5be249` | 147, 156 | 213, 226 | 12.3, 12.4 | 330, 333 | 7.8, 7.9 |

The older versions are plain release builds, which costs a validator about 5%. A gateway's CPU is divided by all the network's payments, not by its own.

## Faults at the peak

The nearest 29 validators are frozen from second 15 to 45, and a gateway is killed at 30. 29 others are skewed by ±2 s throughout, which makes no
difference by itself: see the first 15 s. Every run of this kind is here.

![Latency in each second of the best fault run](plots/frozen-4.svg)

![The same in the worst](plots/frozen-5.svg)

| Commit | Validators to an 8-core machine | p50 | p99 | Slowest | Over 1 s | Without a receipt |
|---|---|---|---|---|---|---|
| `800ebf6` and `c25d337`, on the 69 | 3 | 324, 397 | 12,124 and 18,350 | ∞ | | 3,142 and 1,908 |
| `a967b83` | 2 to 4 | 216 | 651 | 2,591 | 9,568 | 0 |
| `f5be249` | 3 | 307 | 7,897 | 23,794 | 427,662 | 0 |
| `f5be249` | 2 | 159 | 502 | 2,166 | 2,681 | 0 |
| `8b38f87` (first plot) | 2 | 143 | 449 | 926 | 0 | 0 |
| `d66b182` (second plot) | 2 | 410 | 31,719 | 38,327 | 1,105,158 | 0 |

On the 69 machines `c25d337` met the target at 90,000 a second (199 ms, slowest 446), and gave 1,737 ms at 120,000 when the slow validators were the frozen ones.

With 29 frozen, a payment needs 120 of the other 121. Gateways [share that one spare vote](../overload/sparing-slow-validators.md) among the validators that
are behind, which covers a shortfall of one validator's work in all, and no more. **The bottleneck is the machines that their hosts starve.** In the last run
four of them lost 17 to 29% of their time. One's validators waited over a quarter of a second for their witnesses some 400 times each, though their own disks were
quick. Eight validators or more fell behind together, so the network was overloaded for 25 s, and about 15% of the run's payments waited over a second, most of them until the thaw. The last two
rows differ in code only in the archive, and were six minutes apart. [Needless hedges](../overload/needless-hedges.md) were later found to turn such a shortage into a collapse, and were mended. No run with 150 validators at the peak
shows what that is worth, or that the target would be met on machines of their own.

In two runs the archive was still 37 and 1,269 payments short 15 s after the load, which fails the lab's check. [It had a backlog](../archives/archive-backlog.md),
and kept up in the one run since the fix. With 29 frozen and 14 clocks 2 s slow, past-perfect time lags by over 2 s, as its definition requires.

## Other loads

![Latency against load](plots/latency-against-load.svg)

Runs of 8 to 15 s from a cold start. The target is a p99 under 300 ms. Figures in brackets are from before the layout was tuned, at three validators to a machine.

| Load | p50 | p99 | |
|---|---|---|---|
| A trickle of 20 a second | 91 | 99 (104) | |
| 60,000 a second | 110 | 125 | |
| 150,000 a second | 131 | 216 | The busiest machines were 82% busy. Nothing higher was run; the earlier version saturated here (1,139 ms), on smaller machines. |
| One payer sends 6,000 a second | 118 | 153 (199) | |
| One merchant takes 60% | 118 | 147 | |
| From silence to 120,000 at once | 123 | 171 | |
| One gateway is given 2.8 times the others' share | 119 | 176 (264) | |
| 150 gateways, about five to a machine | 262 | 1,876 (16,384) | **Missed.** A third of the payments were hedged. It was improving when the 10 s ended, with 260 ms in the last second. The causes were [found later](../gateways/small-gateways.md). In the run in brackets, nine gateways shared each machine and used all its CPU. |

## Cost against validators

![CPU against validators](plots/cost-against-validators.svg)

At 60,000 a second. A validator's cost does not grow. Gateways' and readers' grow with the votes.

| Validators | p99, ms | Receipt, kB | Validator, µs | A gateway, µs | Reader, µs and MB/s | Archive, µs |
|---|---|---|---|---|---|---|
| 100 | 119 | 6.7 | 16.7 | 8.0 | 13.2, 19 | 16.8 |
| 150 | 125 | 9.8 | 16.7 | 10.0 | 15.9, 22 | 19.7 |
| 300 | 164 | up to 21.3 | 15.6 | 13.8 | 21.0, 31 | 35.4 |

At 300, the reader on the 4-core machine fell a second behind.

## The present code, in slow motion

All 150 validators and witnesses, 16 gateways, 16 load generators and two readers, at 120,000 payments a second, on one 32-core machine whose clocks ran 24 times slower. The programs, sockets and signatures are real.
**The machines are not**: [their speed is fitted](../testing/slow-motion.md) to the runs above, their links lose nothing, and there is no archive. So these figures meet no target. They show that the rules hold at full size.

`e7a6768`, one run of 6 s each. Faults strike the nearest 29 from second 2 to 5. Every honest payment was confirmed, with no violation. The reports are in [runs/slow-motion](runs/slow-motion).

| | p50, ms | p99 | Slowest | Payee's p99 at two readers |
|---|---|---|---|---|
| `reference` | 104 | 122 | 136 | 125, 126 |
| `frozen`, with 29 others skewed and a gateway killed | 109 | 124 | 229 | 128, 128 |
| `killed` | 105 | 117 | 124 | 121, 121 |
| `liars` | 104 | 114 | 194 | **412**, 122 |
| `gateways-150` | 114 | 213 | 296 | **254, 268** |

When some of the validators that remain are short of CPU, p99 was [155 ms to 1.9 s](../overload/sparing-slow-validators.md#the-backlog-that-a-quorum-inherits); the worst was on the busiest host.
That points to headroom as the cause of the miss under faults: with 29 out, the others may lack no more than one validator's work between them.

Higher rates were tried for 3 s each with no fault, at `cb7a3dd`, on a Zen 3 charged at 0.29. At 200,000 a second p99 was 132 ms, and at 280,000 it was 124. So no quota or window gives way by then. A validator was using
3 of its 4 cores, a gateway 1.3 and a reader 0.7, so validators' CPU should give way first. **Saturation was not reached**, and that fitting flatters all but the signatures. Real machines with their tunnels were 82% busy at 150,000.

## Repeating it

Build with `cargo build --profile dist --workspace --bins`, and copy both programs and `bench/` to every machine. Set their clocks, install
[deploy/sysctl](../../deploy/sysctl), and write a layout as [bench/layout.py](../../bench/layout.py) describes. Then, on each:

```sh
bench/machines.py --host $(hostname) --layout layout.json --programs target/dist --work /data/run --out results \
    reference,lead_s=10,signed_s=120 frozen,lead_s=7,signed_s=60 hot-gateway gateways-150 steady,rate=60000,validators=300
```

The first reader's machine gets a `report.json` for each run, and `bench/plots.py` draws those in `runs/format-1`. The three trade-offs are in the
journal: [receipts](../protocol/receipts.md), [allowances](../protocol/allowances.md) and [timing](../gateways/bundle-timing.md).
