# The check after the fifth fixes

Someone who wrote none of the code ran the black box against [the list of promises](../../docs/promise-list.md), on the release programs of `f033ed53`, with every node its own process on one machine.
It had 23 minutes, for 21 heavy scenarios, 8 local ones, a few repeats and 195 scripts. Later commits were not checked.

**No run lost a confirmed payment, confirmed money twice, paid a bill twice or gave a wrong answer, and no new bug was found.**
190 scripts passed, none broke, and five showed a bug that `open.toml` lists. `wallet/keep-splits-a-payment` is listed too, and did not show its bug in its one run.

**This check says little about time.** Other work kept the load average between 75 and 365, and a hypervisor took up to 45% of the cores. Heavy runs had a tenth of their rate, most of them three at a time on ten cores,
with their files in memory. No `control` was run. The second judge of [the last check](check-after-fourth-fixes.md) rebuilt the logs of 23 heavy runs, with over 560,000 payments, and found nothing.

## Results

| Promise | Result | Where |
|---|---|---|
| B1 to B5, B7 to B9, B11, B13, B14, B16, B19 to B21 | held | B14 not at the peak. |
| B6 | **broken** | With both gateways paused, in four snapshot scenarios (3.3 s), which is [known](../bugs/N-check-clients-need-a-gateway.md). `known/suspension-locks-a-payer`. By time alone in most other runs: see below. |
| B10, D13 | held | The command's table says broken, for the first `lost-votes`: see below. |
| B12, B17, D49 | not checked | |
| B15 | **broken**, by time alone | `pay` in `late-readers` (2.1 s). The load's slowest payment took 419 ms. |
| B18 | **broken**, by time alone | Clients were overdue in `local/disks`, `amendments` and `backups`, with the recorder up to a minute late. Nothing was wrong or stuck. It held when `disks` and `backups` were repeated. |
| D1 to D6, D8 to D12, D14 to D28, D30 to D32, D34 to D37, D41 to D43, D45 to D48 | held | D41 and D48 without `floods` and `memory`. |
| D7 | **broken** | `wallet/unnamed-payment-of-a-fast-clock`: [known](../bugs/N-wallet-payment-of-a-fast-clock.md). |
| D29, D39 | **broken**, by time alone | D29 in six local scenarios, and see below. D39 in `local/wallets`, with the recorder 13 s late. |
| D33 | **broken** | `wallet/empty-shop-needs-its-bank` and `wallet/suspension-holds-four-votes`, both known. |
| D38 | **broken** | `wallet/split-vote`: [known](../bugs/M17-split-vote.md). |
| D40 | **broken** once, by time alone | 1.4 s after the outage in the first `lost-votes`, and 545 ms in the second. The rebounds were not run, so their issues stand. |
| D44 | **broken** | `known/suspension-locks-a-payer`: [known](../bugs/N-wallet-suspension-locks-a-payer.md). By time alone in `local/amendments`. |

## The misses that were looked into

| Run | Finding | What was seen |
|---|---|---|
| `lost-votes` | B10, D13: eight absences were no gap | The rig's time was off. It noted the kill at 4.3 s, but the eight went on voting, and the witnesses and the gateway whose logs were read lost their links only at about 7.1 s. All eight declared a gap from 6.3 s or earlier until their return. The repeat passed every check. |
| `liars-and-services` | D29: four credits took up to 3 s | One archive was killed at 26.4 s, while the other was still rebuilding its index after a restart. Neither was ready until 31.2 s, and the credits came by 30.1 s. The judge counts an archive as up from its start. D29 held in the repeat, where B6 was missed by the load too (1.6 s), at a load average of 364. |
| 20 heavy scenarios | B6: `pay` took up to 2.8 s | In `archives-in-turn`, 21 of 27 were late on three full cores, some before any fault. Alone on ten cores, with 42% stolen, one was (1,093 ms). In 15 of the 20, every payment of the load that was timed took under 0.9 s. |
| `local/backups` | B6, B18, D29 | Repeated on ten cores, it was still late (median 815 ms, with the recorder late too), but no client was overdue. |
| `local/disks` | B6, B18, D29 | The same: the median fell from 60 s to 150 ms, the slowest took 3.4 s, and no client was overdue. |

A repeat of `local/wallets` was stopped with no verdict. The other late runs were not repeated, so that they are late only for want of cores is likely, and not shown.

## Readiness

A script, which is not kept, killed an archive after a sale and started it on a whole, old or empty disk. The other archive was up or down, and one, two, three or all six validators were killed or paused: 48 cases, once each.
With one validator out, the archive was ready within 1.5 s. With more it was not ready in the 3 s that it was watched, and was ready within 1 s of their return. In about 2,400 looks it never denied the sale, or left it out of the shop's history, without a `horizon`.
No case had an archive cut off from validators that the other archive could reach, where the rule of four in six costs the most.

It also started a witness on a whole, old or empty disk, with its validator up, killed or paused: nine cases. The witness was never ready before its validator was back, and was ready within 0.2 s after that.
The validator then lost its own disk at once, came back from the witness, and gave a vote that a quorum needed. Neither archive had evidence against anyone.

## Not run

- Heavy: `memory`, `control`, `rebound`, `wallets-rebound`, `f-out`, `full-size`, `ten-minutes`, and those that the last check's commands do not name.
- Local: `floods`, and those that its commands do not name.
- Scripts: `money/recovery`, and all of `overload` and `promises`.

The commands are the second, third and last of [the last check](check-after-fourth-fixes.md#repeating-it).
