# Performance on one machine

> An old record, kept as it was written. "The present code" in it is the code of that day, before [one design for overload](../overload/overload.md).
> [docs/performance.md](../../docs/performance.md) has the current figures.

Every process shares one machine here: validators, witnesses, gateways, two full readers, an archive and the load
generator, with TLS, fsync and every signature check on. [separate-machines.md](separate-machines.md) has separate machines.

| Target | Zen 3, no IFMA | Zen 5, IFMA |
|---|---|---|
| 11 validators, 20,000/s: p99 ≤ 300 ms | 37 to 39 ms | 23 ms (`9137569`) |
| 150 validators, 1,000/s: p99 ≤ 300 ms | 84 to 93 ms | 71 ms (`9137569`) |
| 6 validators, 120,000/s: p99 ≤ 100 ms | **Missed**: it carries 70,000/s | 35, 35 and 42 ms with the machine idle (`5c35d8f`), and 41 ms at `9137569`. Earlier 52 to 77 ms, and 2.6 s in a disturbed run |
| 150 validators, 5,000/s: p99 ≤ 300 ms | **Missed**: 3.3 to 4.4 s | 138, 130 and 162 ms with the machine idle (`5c35d8f`), and 178 ms at `9137569`. Earlier, beside other work, 264 to 782 ms: four of six missed |
| Every payer new: validator ≤ 17 µs with IFMA, witness ≤ 4 µs | 49 and 1.2 µs | 13.4 and 0.8 µs at `9137569`. Earlier 14.2 to 15.5, and 0.8 to 1.0 µs |
| Full reader at peak: ≤ 2 cores, ≤ 50 MB/s | 1.75 cores, 43 MB/s | not run |
| Archive at peak on 3 cores: < 2 GiB, status p99 < 10 ms | Under 860 MiB; **missed** in four runs of six: 8.2 to 17.5 ms, and 20 ms over 200 s | With the machine idle (`9137569`): 4.6, 6.5 and 5.5 ms, and 4.2 ms over 200 s at 119,800/s, 1.6 cores, 676 MiB and 423 bytes a payment. Beside other work 7.6, 8.8 and **15.2** ms |
| Audit on 16 cores: ≥ 500,000/s | **Missed**: 335,000 to 354,000/s, before its memory was bounded | 763,000 to 1,027,000/s in nine audits of 2 million, with the machine idle (`9137569`). Beside other work 427,000 to 570,000/s |

- **Zen 3** is an otherwise idle 32-core VM: AMD EPYC, family 25, model 1, with no AVX-512, 125 GiB and one ext4 disk.
  Each batch of runs had a fresh VM, on a host with other tenants.
- **Zen 5** is a 32-core VM in use for development: AMD EPYC, family 26, model 2, with AVX-512 IFMA.

Runs are short, 4 to 20 s, so they say nothing about memory over time. In all of them every honest payment was confirmed.
Every history that was checked had no violation; only the runs on bundle and seal timing were not checked.

```sh
cargo build --release --workspace
SECONDS_TO_RUN=6 bench/one-machine.sh small wide peak wide-busy     # line.jq explains the output
```

## The present code

Zen 5, 10 s each, alternately, with nothing else on the machine. Both versions met both targets in every run. Cells are p99 in ms, in order.

| Case | Target | `4690bb8` | `cb7a3dd` |
|---|---|---|---|
| `peak`: 6 validators, 120,000/s | 100 | 86, 79, 58 | 75, 50, 34 |
| Its payees | | 159, 130, 141 | 77, 56, 40 |
| `wide-busy`: 150 validators, 5,000/s | 300 | 183, 137, 193 | 257, 111, 170 |
| `new-payers`: a validator's and a witness's µs a payment, once | 17, 4 | | 15.8, 1.0 |

The payers' figures differ by less than the host's noise. The payees' gain is that [readers no longer stall](../readers/reader-stalls.md).

On another day, `1271b2e` and `8c7f37d` ran in the same way, and **both missed the targets in most runs.** `8c7f37d` is nearly `4690bb8`, and `1271b2e` has the code of `9137569`, which the table above shows
meeting them. Its validators' CPU ran from 13.6 to 17 µs a payment from one run to the next, and the load generator was up to 56 ms late, so the likely cause is the host's other tenants. Cells are p99 in ms, in order.

| Case | Target | `1271b2e` | `8c7f37d` |
|---|---|---|---|
| `peak`: 6 validators, 120,000/s | 100 | 51, 90, 127 | 113, 125, 52 |
| `wide-busy`: 150 validators, 5,000/s | 300 | 565, 745, 219 | 403, 578, 385 |
| `new-payers` | | 93, 151, 113 | 106, 103, 119 |
| `new-payers`: a validator's µs a payment | 17 | 14.0, 17.0, 15.0 | 14.7, 16.6, 16.5 |

## Against the baseline

Zen 3. `71f8de6` and `6d2d325` ran alternately, each with its own load generator. Cells give the three runs in order.
The host was short of CPU during the baseline's first run.

| Case | Version | p50, ms | p99, ms | Validator, µs a payment | Validator, MiB |
|---|---|---|---|---|---|
| `small`: 11 validators, 20,000/s, 20 s | baseline | 63, 28, 29 | 483, 44, 46 | 85, 82, 83 | 283, 172, 176 |
| | `6d2d325` | 25, 25, 25 | 39, 37, 39 | 55, 55, 56 | 106, 105, 106 |
| `wide`: 150, 1,000/s, 20 s | baseline | 463, 121, 121 | 3,555, 223, 207 | 162, 145, 144 | 126, 103, 104 |
| | `6d2d325` | 64, 64, 65 | 84, 93, 85 | 98, 95, 100 | 35, 34, 34 |
| `peak`: 6, 120,000/s, 6 s | baseline | 2,589, 1,245, 1,343 | 13,959, 11,272, 11,796 | 62, 54, 55 | 439, 445, 433 |
| | `6d2d325` | 897, 786, 844 | 9,306, 9,175, 9,961 | 44, 44, 45 | 277, 286, 282 |
| `wide-busy`: 150, 5,000/s, 6 s | baseline | 3,178, 1,876, 2,277 | 14,549, 10,289, 10,813 | 92, 69, 72 | 164, 164, 159 |
| | `6d2d325` | 1,745, 1,950, 2,179 | 4,391, 4,030, 3,326 | 51, 50, 56 | 60, 62, 65 |

The last two cases overload this machine, so their latencies would grow with the length of the run. Each asks for about
750,000 checks of a payment a second, and at 44 µs that is 33 cores for the validators alone.

One run of each at `ffef5c0`, in between, gave p99 of 58 ms, 541 ms, 20.8 s and 19.0 s (the last two in 10 s runs).
Most of the CPU saved since comes from [checking batches with AVX2](../protocol/ed25519-library.md).

## With IFMA

Zen 5, at `0217c7b`, 10 s each. Runs marked † were started when the machine was at least 88% idle, but tests or another
load ran during some or all of them. "Late" is the p99 of the load generator's own delay, which is part of the latency.

| Case | p50, ms | p99, ms | Late, ms | Validator, µs | Witness, µs |
|---|---|---|---|---|---|
| `peak` | 188†, 24†, 26†, 41 | 2,605†, 52†, 59†, 77 | 2,179, 6, 7, 13 | 15.0, 15.4, 15.2, 15.7 | 0.9 to 1.1 |
| `new-payers` at 120,000/s | 1,581†, 24†, 23† | 3,555†, 80†, 44† | 3,162, 6, 4 | 14.2, 15.5, 15.1 | 0.8 to 1.0 |
| `wide-busy` | 131†, 232†, 146†, 173, 229, 154 | 440†, 782†, 266†, 391, 553, 264 | 19 to 39 | 28 to 30 | 2.1 to 2.6 |

In `wide-busy` the validators and witnesses alone take 24 of the 32 cores. A payment costs a validator twice what it does at
peak, probably because its batches are small. A longer `validator.tuning.batch_interval_ms` should help, and was tried only
on the Zen 3 at 1,000/s (`151346b`, one run each): 2, 18 and 37 ms gave 107, 97 and 85 µs, and p99 of 94, 95 and 98 ms.
With 18 ms and a seal every 60 ms, it was 87 µs and 110 ms.

The figures without IFMA come from a CPU that really lacks it: `new-payers` cost 62 and 61 µs at `ffef5c0`, and 49 µs at `151346b`.

## Saturation

Zen 3, 6 validators, 6 s, one run each (`rate-60000` and so on).

| Payments a second | 60,000 | 70,000 | 80,000 | 120,000 | 200,000 |
|---|---|---|---|---|---|
| p50 / p99 at `6d2d325`, ms | 32 / 50 | 60 / 95 | 377 / 3,473 | see `peak` | |
| Earlier, at `151346b` | 40 / 63 | | 492 / 5,472 | | |
| At `ffef5c0`, for 10 s | | | | | 11,403 / 38,011 |

What gives way is the machine's CPU. At 70,000/s the six validators take 18 cores, mostly for signatures, and everything else
about 8. Beyond that, gateways answer "busy", wallets retry, and all payments confirm late. The Zen 5's limit was not looked for.

## Shapes of load

Zen 3, 6 validators, `6d2d325`, 6 s, one run each. **These ran at 50,000/s**, since that machine cannot carry 120,000.

| | Hot payer | Hot merchant | Hot gateway | Burst after silence | Trickle, 20/s |
|---|---|---|---|---|---|
| p50 / p99 / slowest, ms | 29 / 46 / 66 | 30 / 50 / 86 | 36 / 62 / 106 | 34 / 59 / 74 | 3.3 / 9.5 / 10 |

## Faults

Zen 3, 11 validators (f = 2), **30,000/s** for 12 s, which takes about three quarters of the machine. `6d2d325`, one run each.
Each fault lasts from 3 s to 6 s.

| Case | Fault | Violations | p99, ms | Slowest, ms | Over 1 s |
|---|---|---|---|---|---|
| `no-fault` | | 0 | 74 | 103 | 0 |
| `kill` | Two killed | 0 | 47 | 62 | 0 |
| `pause` | Two frozen | 0 | 45 | 64 | 0 |
| `cut` | Two cut off | 0 | 48 | 82 | 0 |
| `lie` | One forks, one backdates, and 1% of the load is mischief | 0 | 44 | 63 | 0 |
| `skew` | One clock 2 s ahead, one 2 s behind | 0 | 43 | 65 | 0 |
| `kill-gateway` | The gateway with 60% of the load killed | 0 | 55 | 115 | 0 |
| `old_disk` | Two restarted on old disks | 0 | 46 | 72 | 0 |
| `empty_disk` | Two restarted on empty disks | 0 | 44 | 68 | 0 |
| `no-quorum` | Four killed | 0 | 7,012 | 7,155 | 120,811 |
| `blackout` | Every validator loses power, and every witness is killed | 0 | 9,568 | 9,658 | 141,732 |

New payments were back under 1 s within 2 s of the restart in `no-quorum`, and within 3 s in `blackout`. Those held up by the
outage took longer, as the slowest shows: a backlog drains only at the machine's spare capacity. An earlier `no-quorum`, at
`151346b`, gave 6,981 ms and the same 2 s. In `blackout` the witnesses keep unsynced writes, since the lab can only kill them.

## Reader, archive and audit

Zen 3. `cargo run --release -p tallyline-reader --example peak -- sockets 12 SCENARIO`, at `6d2d325`, one run each:

| 150 validators, 120,000/s | Cores | Of which serial | MB/s | p99, ms | Past-perfect lag p99, ms |
|---|---|---|---|---|---|
| `ordinary` | 1.75 | 0.35 | 42.6 | 100 | 68 |
| `150-gateways` | 2.15 | 0.51 | 60.1 | 103 | 73 |

Since gateways [make fewer bundles](../gateways/small-gateways.md), `150-gateways` takes 1.74 cores and 45.1 MB/s on the Zen 5.
At `ffef5c0` the decisions alone, with no sockets, took 1.88 and 2.17 cores. The journal has every run of the
[archive](../archives/archive-latency.md), the [audit](../banks/audit.md) and [bundle and seal timing](../gateways/bundle-timing.md).
