# Format 2's earlier figures

These stood in [docs/performance.md](../../docs/performance.md) at `1365d217`, and left it because later builds were measured, or the design that they measured was replaced. The words are unchanged.
Times are in ms, a cell with several figures gives each run, and misses are in bold.

## On quieter machines

These had the lab's own payers and tills. They ran with 150 validators at 120,000 payments a second, for 6 or 10 s, on 221 shared virtual machines with AVX-512 IFMA. In each run the worst machine lost half of its time to other tenants,
and traffic goes through tunnels that use the machines' own cores. None had a wrong answer. Except for [the check](../../docs/performance.md#the-promise-check-without-ifma), they predate [abridged entries](../validators/the-slowest-validator.md), 32 bundlers and the last changes to delivery.
The reports are in [runs/format-2](../../docs/runs/format-2).

| Machines | Cores each | Each runs |
|---|---|---|
| 150, in three groups at round trips of 20, 40 and 80 ms | 6 | A validator, and another's witness |
| 12, 16, 16, 3 and 22, the fastest first | 8 | A delivery node; a sixteenth of the wallets and tills; a gateway; an archive; about seven banks |
| 2 | 8 | A full reader; settlement |

[The whole scheme](../../docs/lab.md#the-whole-scheme) had 150 real banks, 1.15 million funded accounts and 60,000 of the lab's tills, which only follow their streams, on an open network with plain HTTP. The tills agreed with the payers, and the books balanced.

| p50, p99, in one run each | Payer | Till | The till after its payer | Spendable |
|---|---|---|---|---|
| Aim for p99 | 300 | 300, and 30 more than the payer's | | 1,000 |
| No fault | 139, 252 | 152, 281 | 11, 61 | p99 438 |
| The 29 nearest validators paused for 8 s | 623, **1,696** | 643, **1,720** | 17, 138 | **p99 1,933** |

The next runs had no banks or tills. The *floor* is a program that moves as many bytes to 150 receivers, which sync and acknowledge them with no cryptography and no witness.
Its figure is the median of 16 senders' p99, of which the worst took 1.6 and 3.1 s. The aim is 1.5 times the floor.

| The payer's p99 | No fault | 29 paused |
|---|---|---|
| The floor | 111 | 137 |
| 16 gateways, on links | **194, 198**; 266 on cold machines | |
| Format 1, in turn with those | 225, 279 | |
| 16 gateways, with each witness on its validator's machine | | **254** |
| 150 uneven gateways on 38 machines, and a request of its own for each payment | **639** | **2,015** |

A validator took 13.3 µs a payment, against 12.8 in format 1. With its witness it moved 905 bytes, against 795.

With 29 out, nearly every other validator is needed, so [the slowest line to a witness](../validators/the-slowest-validator.md) sets the network's capacity. Each needed 40 MB/s, which is all that a starved machine's tunnel carries. That line now has 22% fewer bytes.
In the run of 639 ms, gateways answered at a p99 of 216, and [one tunnel to the wallets was full](../gateways/starved-gateways.md). A slightly earlier build on other machines took 181 ms there, and 190 with a new TLS connection for each payment.
[The journal](../measurements/whole-scheme-at-full-size.md) has all of those earlier runs.

One run with the 150 gateways lost half of the validators for 10 s. As they returned, the load rose by half for 3 s, and a quarter of the gateways died for 5 s. The network then confirmed up to 194,000 a second.
**New payments' median stayed over a second for 9 s, and 1.5% of all payments still had no receipt 28 s after the return.**

## Outages

Each payment has a wallet of its own, from the simulator or the lab. As the quorum returns, the load rises by half and a quarter of the gateways die.

| | Slowest new payment | The backlog's share of the spare capacity |
|---|---|---|
| Aim | 1,000 | 90% |
| Simulated, four equal gateways | 476, 424 | 96, 94% |
| Simulated, eight, of which one has six times the payers of most | 618, 537 | 98, 98% |
| Simulated, 32 uneven ones, half of them edges | 476, 550 | 98, 97% |
| `bench/overload/stand-alone-rebound.py`: real processes on ten cores, with the gateways' cores full | 736, 576, **1,227** and **1,354**, [beside other work](../testing/release-check.md#afterwards) | |
| `bench/overload/outage-rebound.py`: ten quiet cores, with couriers, at 75% of the capacity | 661, 813, 748, 859. **[One attempt in three](../bugs/Z2-new-payments-after-an-outage.md#on-quiet-cores-again) failed its control, and gave no figures.** Beside other tests, at three times the rate: **1,004, 1,332** | |

The simulated rows are from `cargo test -p tallyline-sim --test load`, at 80% of the capacity of six validators, of which two were first frozen and then killed.

## What format 2 cost

Deadlines, rounds and changeable keys cost an honest payment less than the aim of 10%, by the medians. Format 1 and this release ran `tallyline-lab run` in turn, for 8 s with one archive:

| | | Format 1 | This release |
|---|---|---|---|
| 150 validators at 1,000 a second | p99 | 87, 86, 89 | 80, 87, **99** |
| | A validator's µs a payment | 102, 95, 99 | 96, 95, 100 |
| | Its witness's, which now hashes bodies | 11.7, 10.5, 10.9 | 16.6, 16.1, 17.0 |
| Six validators at 40,000 a second | p99 | 70, 69, 72 | 70, 69, 74 |
| | A validator's µs a payment | 44.9, 44.1, 48.1 | 46.9, 44.0, 48.3 |
| | Its witness's | 1.9, 1.8, 2.0 | 3.8, 3.6, 4.0 |
