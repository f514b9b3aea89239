# One machine, before and after the design for overload

`53a01c0` (old) and `d279367` (new), which has [one design for overload](../overload/overload.md), ran alternately, three times each, as release
builds and each with its own load generator. Each of the two batches below had a 32-core machine that ran nothing else, on a host with other tenants.
Both were AMD EPYC, family 25, model 1 (Zen 3), **with no AVX-512 IFMA**. The targets at 80,000 and 120,000 a second were set on a processor
that has it, where a validator takes about a third of the CPU. Cells give the three runs in order. No run had a violation.

| Target | New code, on this processor |
|---|---|
| After an outage at 80,000/s, every payment due from second 17 on takes under 1 s | **Missed**, as by the old. The machine cannot carry that load even with no fault |
| `small` and `wide`: p99 ≤ 300 ms | Met. `small` is 8 ms slower than before |
| `peak`: p99 ≤ 100 ms | **Missed**, as by the old. The machine cannot carry that load |
| A vote within 10 s after missing 72 million payments; a validator in 1.5 GiB with 14 million accounts | **Not run.** [The last run](faults-at-the-peak.md#a-long-outage) is of older code |

## Six of eleven validators killed for 8 s

```sh
cargo build --release --workspace
echo '[{"at_s": 4, "for_s": 8, "kind": "kill", "validators": [0, 1, 2, 3, 4, 5]}]' > faults.json
run="target/release/tallyline-lab run --validators 11 --gateways 16 --seconds 35 --mischief-percent 20 --sample 20 --json"
$run --rate 80000 --faults faults.json                   # the target's case, `collapse` in bench/one-machine.sh
$run --rate 25000 --faults faults.json --patience-s 10
$run --rate 80000 --patience-s 5
$run --rate 25000 --patience-s 5
```

The host was short of CPU during the first run of each version, marked †: the machine's cores waited 326 s (old) and 116 s (new) for it
in all, against 1 to 3 s in the later runs. "Late" is the p99 of the load generator's own delay, which is part of the latency.

**The target's case, 80,000 a second.** The lab waits 30 s after the load. The load generator is itself starved, so this shows little but an overloaded machine.

| | Old | New |
|---|---|---|
| Slowest payment due from second 17 on | Unconfirmed in all three | Unconfirmed†, 38.7 s, unconfirmed |
| Second from which all take under 1 s | None | None |
| Confirmed, of 2,463,893 honest payments | 2,330,207†, 1,966,724, 1,718,285 | 1,807,818†, 2,063,000, 2,118,602 |
| p50, s | 33.0†, 26.3, 24.0 | 25.6†, 17.8, 18.4 |
| Late, s | 52.7†, 32.2, 30.7 | 22.8†, 14.1, 13.2 |
| A validator's µs a payment | 57†, 52, 57 | 53†, 47, 46 |

**The same fault at 25,000 a second**, which this machine can carry. It is not the target's case. The lab waits 10 s after the load.

| | Old | New |
|---|---|---|
| Slowest payment due from second 17 on, ms | 12,395†, 978, 1,577 | 790†, 453, 282 |
| Second from which all take under 1 s | None†, 16, 18 | 13†, 13, 13 |
| Confirmed, of 769,896 honest payments | All†, all, all | **768,010**†, all, all |
| p50, ms | 2,556†, 279, 262 | 216†, 89, 85 |
| p99, s | 30.0†, 15.0, 14.4 | **37.5†, 33.4, 35.7** |
| Slowest of all, s | 30.2†, 15.3, 14.6 | **Unconfirmed†, 36.7, 38.1** |

New payments are quick again one second after the validators return, in every run. The price is paid by those that the outage held up:
the slowest waits more than twice as long as before, and in the disturbed run 1,886 still had no receipt when the lab stopped.
Whether the backlog was short of spare CPU or its wallets were waiting to retry was not looked into then.

**It is not CPU, and it is only partly mended.** In three later runs of `f287d93` on such a machine, the backlog stopped draining between seconds 17 and 20. From then until the load ended only
the new payments were confirmed, 22,000 a second, and after it up to 52,000. The simulator drains a like case at full capacity, and stand-alone wallets were done in 12 s, so the courier was suspected.
It looked at 512 timers in a turn, new payments' first, and every copy leaves a stale timer behind. So on a busy runtime it might never reach the backlog's. It now counts the copies that it sends.

| Alternately, three runs each | Slowest, s | Confirmed a second, seconds 26 to 34 | New payments under 1 s from second |
|---|---|---|---|
| `f287d93` | 37.7, 36.2, 37.1 | About 22,000 | 20, 18, 16 |
| Stale timers not counted | 34.5, 35.2, 34.2 | 22,000 to 24,000 | 25, 17, 17 |

Every payment was confirmed in all six. The gain is small, and about the eighth that the backlog may add to any bundle, which suggests that gateways give it no other room. Why is not known.
**New payments recovered later than at `d279367`** in both rows. That build had a rewritten congestion window and a window for each of a courier's routes, and which is to blame was not established.

**With no fault**, one run each, both on the disturbed host. The lab waits 5 s after the load.

| | Old† | New† |
|---|---|---|
| 80,000/s: confirmed, of 2,463,893 | 2,403,117 | **1,575,586** |
| 80,000/s: p50 and late, s | 21.4 and 39.1 | 29.2 and 30.9 |
| 80,000/s: a validator's µs a payment | 54 | 71 |
| 25,000/s: p50 / p99 / slowest, ms; all confirmed | 65 / 122 / 190 | **124 / 283 / 454** |

The new code is worse in both. Single runs on such a host cannot say whether the code is the cause.

## The usual cases

```sh
SECONDS_TO_RUN=6 bench/one-machine.sh small wide peak
```

Every honest payment was confirmed. In the old code's first run the cores waited 63 s for the host, and under 10 s in the others.
[one-machine.md](one-machine.md) has earlier figures.

| Case | Version | p50, ms | p99, ms | Payee's p99, ms | Validator, µs | Validator, MiB |
|---|---|---|---|---|---|---|
| `small`: 11 validators, 20,000/s, 20 s | old | 33, 32, 33 | 49, 48, 49 | 53, 53, 54 | 55, 52, 52 | 98, 100, 101 |
| | new | 36, 37, 36 | 58, 58, 56 | 66, 66, 64 | 48, 49, 48 | 98, 97, 96 |
| `wide`: 150, 1,000/s, 20 s | old | 77, 67, 65 | 181, 88, 86 | 172, 84, 83 | 108, 102, 100 | 37, 36, 36 |
| | new | 67, 66, 65 | 102, 87, 83 | 93, 82, 80 | 97, 96, 92 | 40, 40, 40 |
| `peak`: 6, 120,000/s, 6 s | old | 750, 709, 737 | 5,439, 5,374, 5,636 | 5,439, 5,374, 5,636 | 37, 36, 36 | 286, 285, 279 |
| | new | 522, 586, 553 | 7,111, 7,799, 7,373 | 7,143, 7,799, 7,406 | 36, 37, 37 | 247, 234, 246 |

`wide` is unchanged. `small` is not: in every run p99 is about 8 ms higher for payers and 12 ms for payees, for 7% less CPU in a validator,
and a reader takes 327 MiB where it took 227. `peak` overloads this machine; there the new code's median is lower and its p99 a third higher.

## The release, on a machine with IFMA

`3e542cb`, on 32 cores. `long-outage` was run at last: the first vote came after 3.1 s, and validators used 709 MiB. At 60,000 a second without IFMA, after missing 7.2 million payments, it had been 4.6 s and 602 MiB.

| `collapse`, in this order | New payments under 1 s from second | Slowest of all, s |
|---|---|---|
| The release, beside a compiler | Not by 35 | 38.9 |
| The release | 14 | 34.0 |
| `53a01c0` | Not by 35 | 11.5 |
| The release | 13 | 34.8 |

So the target is met when the machine is quiet. The backlog still waits until the load ends, three times as long as with the old code, which serves in order. How much capacity was spare meanwhile was not measured.
