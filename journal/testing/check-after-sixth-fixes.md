# The check after the sixth fixes

Someone who wrote none of the code ran the black box against [the list of promises](../../docs/promise-list.md), on the release programs of `9020cbcc`, with every node its own process on one machine.
There were 29 heavy runs with a verdict, 9 local ones, and all 232 scripts. Later commits were not checked, and several of them fix bugs that are named here.

**No run lost a confirmed payment, confirmed money twice or paid a bill twice, and no new bug was found in the product.** Every broken promise is a known issue, or a matter of time on a busy machine.
One known issue is a wrong answer: an archive's feed of exceptions lacked a death.

**Most runs say little about time.** Other work kept the load average between 35 and 300, and a hypervisor often took a fifth to a half of the cores. Most heavy runs had a tenth of their rate, four at a time on ten cores,
with their files in memory. So checkpoints and forgetting came later than intended, or not at all. The runs [that had the ten cores to themselves](#runs-that-judge-time) say more.

## A second judge

A second judge, written afresh from [the protocol](../../docs/protocol.md) and not kept, read all 29 heavy records. It shares no code with the black box. From the signed bytes it rebuilt each log's chain, each bundle's root, and who voted for what and when.
It verified each last seal, one seal in 100, 1,500 payments of each run where there were so many, and over 21,000 receipts. It recomputed every confirmed row of the audit, and compared the result with what payers, wallets, tills, readers, archives, banks and statements had said.
In over 900,000 confirmed payments it found nothing. It caught each of four planted faults: a payment missing at a reader, a moved timestamp, a changed seal and a taking shown twice.

## Results

| Promise | Result | Where |
|---|---|---|
| B1 to B5, B8 to B11, B13, B14, B16, B20, B21 | held | B14 not at the peak. |
| B6 | **broken** | With no gateway: `promises/clients-need-a-gateway` and four snapshot scenarios (3.3 to 3.9 s), which is [known](../bugs/N-check-clients-need-a-gateway.md). [`known/suspension-locks-a-payer`](../bugs/N-wallet-suspension-locks-a-payer.md). After an outage, as D40. By time alone in every run that shared its cores. |
| B7 | **broken** once, by time alone | One payment of the outage took 23 s in a starved `power`, which was late before its fault too. Alone, that run passed every check. Every backlog drained. |
| B12 | not checked | It needs many machines. On ten cores, 150 validators at 15 payments a second gave no wrong answer, with a p99 of 567 ms. |
| B15 | **broken**, by time alone | `late-readers` on shared cores, and one `pay` of 38 in `full-size` (1,053 ms). It held in `f-out`. |
| B17 | held | `ten-minutes`. |
| B18 | **broken**, by time alone | Clients were overdue in five starved local runs. Nothing in them was wrong or stuck, and no node ended by itself. They were not repeated. |
| B19, D21 | **broken** | [`storage/exceptions-lack-a-death`](../bugs/N-archive-refill-reports-deaths-late.md), which was known. |
| D1 to D6, D8, D9, D11 to D20, D22 to D28, D30 to D32, D34 to D37, D42, D43, D45, D47, D48 | held | D48 by its scripts, without `memory`. For D27, see the last section. |
| D7 | **broken** | [`wallet/unnamed-payment-of-a-fast-clock`](../bugs/N-wallet-payment-of-a-fast-clock.md), which is known. |
| D10, D46 | **broken** | `known/rot-in-the-drafts` and `signer-outlives-a-witness`, and for D46 also `paused-signer-stops-a-validator` and `unreadable-drafts-stop-a-validator`. All four were known. No log of votes forked. |
| D29, D39 | **broken**, by time alone | D29 in twelve starved runs, and in none that had its own cores. D39 in `local/wallets`, with the recorder up to 41 s late. |
| D33 | **broken** | `wallet/empty-shop-needs-its-bank` and `wallet/suspension-holds-four-votes`, both known. No outcome changed in any run. |
| D38 | **broken** | [`wallet/split-vote`](../bugs/M17-split-vote.md), which is known. `wallet/keep-splits-a-payment` did not show its bug in its one run. |
| D40 | **broken** | `overload/stand-alone-rebound` and `wallets-rebound`, which is [known](../bugs/Z6-stand-alone-rebound.md). By time alone in four starved runs. |
| D41 | **broken** | [`security/crowd-around-a-bundle`](../bugs/N-gateway-crowd-stalls-it.md) (2.1 s), which was known. `local/floods` passed. |
| D44 | **broken** | `known/suspension-locks-a-payer`. By time alone in `local/amendments`. |
| D49 | not checked | |

## Runs that judge time

Each had ten cores to itself, while other work filled the rest of the machine. Every attempt is listed.

| Run | Rate | Result |
|---|---|---|
| `control` | 9,450 a second, and 2,700 | At the first, the load's slowest took 502 ms, but two of nine `pay` commands took over 1 s. The second passed (172 ms). |
| `f-out`, `power`, `heavy/rebound` | A tenth | They passed, with 133, 134 and 369 ms at the slowest. An earlier repeat of `power` lost its verdict to the tester's own copying of records. |
| `wallets-rebound` | 1,000 | **2.0 s**, with 24% of the cores stolen. |
| `promises/rebound` | 22,000, 11,000, 9,500 and 8,000 | Its control failed at the first three. **At 8,000** the control and the run passed. |
| `overload/courier-timers-starve` | 24,000, 8,000, 6,500 and 5,000 | Its control failed at the first two. **At 6,500** it passed with 19% of the backlog left, where it allows 25%, and at 5,000 with 1%. |
| `overload/outage-rebound` | Its own choice | Its control failed twice (5,906 and 518 ms). The third run passed, with 591 and 547 ms. |
| `overload/stand-alone-rebound` | Its own choice: 3,200 and 4,210 | **8.1 and 2.8 s**, though its control passed both times. That is far more than the 1.1 s of [its record](../bugs/Z6-stand-alone-rebound.md). In the second run 14% was stolen. |
| `promises/hidden-votes` | A quarter, and a tenth | At a quarter, readers took **1,047 ms** in one second, with 48% stolen. At a tenth it passed. It has no control. |
| The other scripts of `overload` and `promises` | Their own, or a quarter where they read `SCALE` | All passed, but for `clients-need-a-gateway`. |

One pass at a lower rate does not clear the issues of [the rebound](../bugs/Z2-new-payments-after-an-outage.md) or [the courier](../bugs/Z7-courier-backlog.md).

## Two faults of the scripts

- **`money/recovery` ended with deposits missing from two accounts.** Its operators also send deposits while a bank is stopped, and it counted those as made. That run's files were not kept. In a shorter repeat, 185 was missing,
  which was exactly the one order that had got no answer. The script now repeats the orders that never got a 200, and no others, so it still finds a deposit that a bank took and lost. It then passed twice, once with all its procedures and 26,465 payments.
  That takes about ten minutes on a busy machine, which is all that `reproductions/run` allows, so run it by itself.
- **`money/lost-history` reported that an SDK shop had crashed.** Another script was building the SDK again, and Node loaded a half-written module. The rigs now leave a current build alone, and the repeat passed.

## Repeating it

The commands are those of [an earlier check](check-after-fourth-fixes.md#repeating-it), without `memory`, and with `--jobs 4`. The second took 14 minutes on ten cores, and the third about 8. These took 12 more:

```sh
SCALE=0.25 reproductions/run overload promises
```

Give `promises/rebound` and `overload/courier-timers-starve` a `RATE` from the table above. Heavy and local scenarios that neither record names were not run.
