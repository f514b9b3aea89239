# The ceiling with real clients, after their requests were cut

**Question.** [At `1365d217`](real-clients-ceiling.md) one machine carried 400 payments a second from the product's own wallets and tills. How many does it carry now, at a p99 under 300 ms for payer and till, and does that hold while nodes fail? A model that wrote none of the changes measured it.

**Answer.** It carries 4,500 a second with six validators, where the goal was 8,000, and 600 with 150. At 80% of that, no payment took half a second when one node of any role but a bank failed. **An outage at that load collapsed the run.**

Every run is here. They had 32 virtual cores of an EPYC with no IFMA, a release build, 3 archives, 2 delivery nodes, 12 banks, 2 readers and 1,000 tills. Series A was `87d1910f`. Series B was `45aec1bf`, on a fresh machine of the same kind, and its wallets ask the archives less about a late payment.
`1365d217` was not run again. Times are in ms. *Host* is the share of time that the host withheld, and *late* is the p99 of how long after its due time a phone began. A run that is not marked confirmed every payment, with no violation or wrong answer, and with exact books.

## The highest rate

These are `tallyline-lab run --real-clients --validators V --rate R --seconds 20`, with two gateways, in the order in which they ran. A script halved the interval between a pass and a failure, in steps of 500 or 100, and repeated the best pass twice. One failure ruled a rate out.
In series B, `perf` sampled the machine 49 times a second for 4 s of each run. CPU is in µs a payment for one node, and for all the clients together.

| Series, validators, rate | Payer p50, p99, slowest | Till | Late | Validator + witness | Gateway | Archive | Bank | Delivery | Reader | Clients | An archive's requests | Floors raised | Idle, host % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A, 6, 5,000 | **Collapsed** | | 22,413 | 399 + 91 | 987 | 1,623 | 96 | 343 | 243 | 16,725 | 1.209 | 23,324 | 17, 8.5 |
| A, 6, 3,000 | 17, 39, 86 | 19, 44, 92 | 5 | 136 + 35 | 516 | 156 | 36 | 174 | 90 | 3,505 | 0.116 | 28,122 | 31, 2.0 |
| A, 6, 4,000 | 21, 65, 154 | 24, 72, 156 | 14 | 109 + 26 | 429 | 124 | 30 | 129 | 67 | 3,061 | 0.098 | 35,645 | 23, 2.0 |
| A, 6, 4,500 | 26, 104, 302 | 30, 114, 315 | 23 | 97 + 23 | 379 | 111 | 27 | 107 | 57 | 2,825 | 0.092 | 41,214 | 21, 2.6 |
| A, 6, 4,500 | 19, 64, 167 | 22, 71, 159 | 12 | 95 + 22 | 394 | 101 | 26 | 109 | 55 | 2,802 | 0.089 | 40,033 | 23, 0.2 |
| A, 6, 4,500 | 20, 63, 157 | 23, 71, 196 | 13 | 95 + 22 | 392 | 104 | 27 | 109 | 55 | 2,842 | 0.088 | 41,056 | 22, 0.4 |
| A, 150, 400 | 62, 128, 204 | 67, 151, 227 | 11 | 178 + 42 | 2,512 | 1,347 | 357 | 1,620 | 1,069 | 8,751 | 0.676 | 3,570 | 20, 0.6 |
| A, 150, 700 | 131, 264, 448 | 150, **303**, 496 | 47 | 110 + 27 | 1,133 | 764 | 222 | 595 | 560 | 6,953 | 0.401 | 6,207 | 14, 0.6 |
| A, 150, 500 | 69, 147, 230 | 75, 178, 258 | 19 | 146 + 34 | 1,940 | 1,051 | 309 | 1,204 | 822 | 8,185 | 0.538 | 4,538 | 17, 0.2 |
| A, 150, 600 | 153, 268, 382 | 166, 289, 399 | 30 | 125 + 36 | 1,239 | 886 | 239 | 662 | 657 | 7,589 | 0.465 | 4,968 | 15, 2.6 |
| A, 150, 600 | 161, 256, 346 | 170, 270, 350 | 29 | 127 + 42 | 1,086 | 886 | 222 | 536 | 639 | 7,444 | 0.446 | 5,137 | 15, 1.9 |
| A, 150, 600 | 91, 221, 324 | 101, 251, 376 | 29 | 124 + 30 | 1,457 | 881 | 258 | 841 | 662 | 7,597 | 0.468 | 5,332 | 16, 0.4 |
| B, 6, 5,000 | 68, **913**, 2,015 | 77, **1,655**, 3,022 | 214 | 85 + 20 | 319 | 106 | 25 | 85 | 53 | 2,673 | 0.086 | 46,400 | 19, 4.8 |
| B, 6, 4,500 | 21, 88, 221 | 24, 96, 237 | 18 | 95 + 22 | 389 | 104 | 27 | 108 | 56 | 2,827 | 0.090 | 40,210 | 23, 0.9 |
| B, 6, 6,000 | 58, **352**, 744 | 66, **401**, 943 | 99 | 75 + 16 | 294 | 84 | 21 | 73 | 40 | 2,363 | 0.081 | 54,394 | 17, 0.2 |

- **The collapse at 5,000** left 54,952 of 100,000 payments unconfirmed, with no violation. The checks of books and tills failed, and the lab counted 185 wrong answers. We printed one, cut short: a till had stopped because it could not use its folder. An archive got 2.8 new connections a payment, where it gets 0.009.
- **Both runs at 5,000 met the busiest hosts of all,** and 6,000 on a quiet one missed only narrowly. So the ceiling of a quiet machine is probably between 5,000 and 6,000. That was not shown.
- Floors rose throughout, but only about one payment in a hundred carried one, since few phones pay often enough in 20 s.
- At 4,500 the two gateways together got 1.01 requests and connections a payment, and the twelve banks together 0.13 requests. Half of an archive's were expiries, a fifth were questions about passes, and a sixth were banks' feeds.

## What gives out

**With six validators it is the cores, and the clients have over half of them.** At 4,500 a payment takes 5.3 ms of the machine: 2.8 for clients, 0.78 for gateways, 0.70 for validators and witnesses, 0.32 for banks, 0.31 for archives, 0.22 for delivery and 0.11 for the lab's readers. A rate of 8,000 allows 4.0.
No thread used over 37% of a core. The kernel has 28% of the machine, and no function has over 6%. The phones' lateness grows first, from 5 ms at 3,000 to 99 at 6,000.
A sixth of the machine is still idle at 6,000, and we did not find why. The clients cost nearly twice the [1.5 ms that a Xeon with IFMA gave](../wallets/a-phones-cpu.md), and the lab cannot tell phones from tills.

**With 150 it is the cores and the one disk.** At 600 a payment takes about 43 ms, of which validators and witnesses have 24 and clients 7.5. A validator's mean sync went from 3 ms at 500 a second to 26, 42 and 6 at 600.

## Where the time goes

These are the three runs of series A at 4,500. Gateways and validators time their own stages, by the bundle, and we read their `/metrics` before and after the load.

| Stage | Mean | p99 |
|---|---|---|
| The phone begins late | Median 1.4 to 1.7 | 12 to 23 |
| It opens its wallet and connects: a cold phone's median, less a connected one's | 2 to 6 | |
| The payment waits for the relay's thread | 0.4 to 0.8 | 5 to 8 |
| The bundle's oldest payment waits for the cut | 2.8 to 3.1 | 6 to 9 |
| The gateway checks, packs and sends | 0.9 to 1.2 | |
| **It waits for five votes** | **10.0 to 11.9** | 19 to 26 |
| — a validator gathers a batch | 3.2 to 3.3 | 8 |
| — it checks the batch | 1.3 to 1.4 | 4 to 7 |
| — the witness and the disk | 2.0 to 2.7 | 7 to 10 |
| The gateway checks the votes, and replies | 0.8 to 1.1 | |
| **The payer, in all** | **Median 19 to 26** | **63 to 104** |
| The till, after the payer | Median 2.4 to 3.0 | 13 to 22 |

A whole bundle's p99 is only 24 to 33. So most of the payer's p99 lies outside the relay, in the clients' processes and the handshake. A new allowance adds 1 or 2 ms to the median.

## The peak, by arithmetic

| For 120,000 a second | At the cost of 4,500 a second | At that of 6,000 | Aim |
|---|---|---|---|
| One archive | 104 µs, so **12.5 cores** | 84 µs, so **10** | 8 |
| All gateways | 784 µs, so **94 cores** | 588 µs, so **71** | 250 µs, so 30 |

These products overstate the need, because most of both costs does not grow with the rate. From 3,000 to 6,000 a second an archive went from 0.47 cores to 0.50, and the gateways from 3.1 to 3.5.
But those slopes, of 12 and 140 µs, understate it: bundles and turns grow as the machine fills, there were only six validators and 1,000 tills, and a handshake alone [takes about 210 µs](../gateways/a-new-connection.md).
So these runs do not show that either aim is met. [Each of an archive's loads at the peak's pace](../archives/who-asks-an-archive.md) is the better guide.

## Faults at 3,600 a second

These are `REAL_RATE=3600 bench/one-machine.sh real-FAULT-ROLE` in series B, with four gateways. The fault lasts 6 s of 12. **Each ran only once,** for want of time, and the control without a fault was not reached. Cells are the p99 and the slowest for the payer, and then for the till. The host withheld at most 1.9%.

| One node | Is killed | Hangs | Stutters |
|---|---|---|---|
| Gateway | 113, 231; 127, 435 | 247, 309; 249, 310 | 227, 339; 231, 341 |
| Delivery | 60, 244; 77, 263 | 31, 93; 36, 96 | 54, 109; 61, 304 |
| Archive | 60, 164; 66, 172 | 72, 185; 79, 195 | 57, 199; 65, 176 |
| Validator | 44, 157; 49, 153 | 53, 138; 59, 142 | 36, 81; 40, 80 |
| Witness | 58, 113; 67, 138 | 34, 105; 39, 103 | 38, 96; 43, 96 |
| Bank | **2,572, 6,866; 2,572, 6,869** | **1,950, 6,589; 1,950, 6,606** | 39, 390; 44, 394 |

With a bank away, 638 and 578 of 43,200 payments took over a second, and clients met 350 and 341 errors. Presumably those phones needed a new allowance, which only their bank can sign, and their next payments waited behind. No other case had an error.

### An outage

In `real-outage-kill`, two of six validators are dead from the third second to the eighth, and one of four gateways dies for good. The load lasts 18 s. We halved the rate after each bad run. *New* payments are those due from when the validators were started again, and the aim for the slowest is 1,000.

| Rate | Until the validators voted | New payments: payer p50, p99, slowest | Till | All payments' slowest: payer, till | An archive's connections a payment | Clients' µs |
|---|---|---|---|---|---|---|
| 3,600 | 829, 1,091 | **Collapsed** | | | 3.52 | 19,862 |
| 1,800 | 705, 937 | 1,286, 5,505, **10,745** | 3,932, 12,124, **15,241** | 13,450, 19,555 | 1.63 | 6,308 |
| 900 | 734, 744 | 14, 1,827, **2,784** | 16, 1,991, **2,787** | 7,159, 7,163 | 0.39 | 6,323 |

At 3,600, the run gave up with 38,236 of 64,800 payments unconfirmed. It had no violation, but the checks of books and tills failed, and the lab counted 39 wrong answers. The two that we printed were tills that had stopped with "Too many open files".
The lab's tills share eight processes, of 20,000 files each, with all the phones, which real ones do not. Its phones began 18 s late, and it limits how many are open at once. So this run cannot tell how much of the collapse a network with separate phones would have.
But the product has a part in it: even at 1,800, an archive got 1.6 connections a payment, against 0.012 at 3,000 with no fault, although [holding](../overload/holding.md) is meant to spare it. At 1,800 every second from the outage to the end of the load had a payment of over 4 s.

Holding was changed after these runs, in `a435cabd` and `e46fa9f5`, and that was not measured here.

## One sale, counted

A proxy with TLS delayed every byte and counted, on a closed devnet of six validators. Each run had twenty sales, from relaunched wallets to a running till, on four cores of a crowded Xeon. Cells are for round trips of 100 and 300 ms.
Waits are medians, in round trips from the payer's start, and include CPU and two round trips of handshakes. A connected payer's wait was not measured.

In every run a wallet made one connection and sent one payment, in 2.9 kB for the SDK and 3.8 kB for `pay`.

| Build | SDK's till: requests | `wallet serve`: requests | SDK's payer; its till | `pay`; `wallet serve` |
|---|---|---|---|---|
| `87d1910f` | 0, 0.05 | 0, 0 | 3.7, 3.3; 3.6, 3.3 | 3.5, 3.2; 3.5, 3.2 |
| `45aec1bf` | 0.1, 0.1 | 0, 0.05 | 4.3, 3.2; 4.1, 3.2 | 3.6, 3.1; 3.6, 3.1 |
| `5218128b`, a debug build on an idle machine | 0.15, 0.1 | 0, 0.05 | 3.7, 3.4; 3.6, 3.3 | 3.5, 3.2; 3.5, 3.2 |

All of the tills' requests were their timed visits to the archives. The script is not part of the project.

## Trials beforehand

Three short runs checked the scripts on the crowded Xeon, with a build from before holding. At 4,000 a second for 6 s, at a load average of 67, the p99 was 7,373 and 12,321. On four cores at 100 a second it was 16 and 18, and there the slowest new payment after an outage took 14,888. All three passed the lab's checks.
