# The check after the fourth fixes

Someone who wrote none of the code ran the black box against [the list of promises](../../docs/promise-list.md), on the release programs of `70e472ec`, with every node its own process on one machine.
There were 36 heavy runs, 21 local ones, and 176 of the 189 scripts. Later commits were not checked.

**No run lost a confirmed payment, confirmed money twice, paid a bill twice or gave a wrong answer.** Every broken promise that repeated is a known issue, or a matter of time on a starved machine.

**This check says little about time.** Other work kept the load average between 200 and 750, and a hypervisor often took a fifth to a half of the cores. With no fault, `control` missed the second in all three runs:
by 17 s at half its rate, and at a quarter by 4.8 s and, for `pay` alone, 0.1 s. Most heavy runs had a tenth of their rate, three at a time on ten cores, with their files in memory. So checkpoints and forgetting came later than intended, or not at all.

## Two judges

The black box's heavy judge now also compares what observers claim with each other and with the log. Its new checks found nothing.

A second judge, which shares no code with it and is not kept, read every heavy record. From the signed bytes it rebuilt each log's chain, each bundle's root, each payment's id, and who voted for what and when.
It verified each last seal, one seal in 50, and up to 2,000 payments of each run. It then compared the result with what payers, wallets, tills, readers, archives, banks, the audit and the statements had said.
In over 1.4 million payments and 2 million confirmations by readers it found nothing. It caught each of three spoiled records.

## Results

| Promise | Result | Where |
|---|---|---|
| B1 to B5, B7 to B9, B11, B13, B14, B16, B19 to B21 | held | B14 not at the peak. For B2, see the next section. |
| B6 | **broken** | With no gateway: `promises/clients-need-a-gateway` and three snapshot scenarios (3.3 s), which is [known](../bugs/N-check-clients-need-a-gateway.md). After an outage, as D40. By time alone in most other runs. |
| B10, D13 | held | But see the next section. |
| B12 | not checked | It needs many machines. On ten cores, 150 validators gave no wrong answer in two runs, with a p99 of 2.1 and 4.6 s. |
| B15 | **broken**, by time alone | `full-size`, and `pay` in `late-readers`. It held in `f-out`, alone on ten cores (slowest 542 ms). |
| B17 | held | `ten-minutes`: the validator voted within 10 s of its return, and then every quorum needed it. |
| B18 | **broken**, by time alone | Clients were overdue in seven starved local runs. See also the next section. |
| D1 to D12, D14, D16 to D28, D30 to D32, D34 to D37, D42, D43, D45 to D48 | held | For D16, D32, D35, D36 and D42, see the next section. |
| D15 | **broken** once, by time alone | Seven of 150 were not ready within 10 s in the second `full-size`, with 43% of the cores stolen. |
| D29, D39, D41, D44 | **broken**, by time alone | D29 in many runs. D39 in `local/sdk` and `local/wallets`; repeated alone, the latter had one `pay` of 1,100 ms. D41 in `local/floods` and D44 in `local/amendments`, once each, with the recorder late too. |
| D33 | **broken** | `wallet/empty-shop-needs-its-bank` and `wallet/suspension-holds-four-votes`, both known. No outcome changed in any run. |
| D38 | **broken** | `wallet/split-vote` and `wallet/keep-splits-a-payment`: [known](../bugs/M17-split-vote.md). Balances were exact otherwise. |
| D40 | **broken** | `wallets-rebound` in two runs of two, at 1,000 a second (1.9 s with 5% stolen, and 4.3 s), and `overload/stand-alone-rebound` (7.5 s): [known](../bugs/Z6-stand-alone-rebound.md). `rebound` held at a quarter of its rate (813 ms), which does not clear [its issue](../bugs/Z2-new-payments-after-an-outage.md). Every backlog drained. |
| D49 | held for the README, not checked for systemd | `demo` and the five-minute walk ran as written. The machine had no running systemd. |

## Findings that the command's table counts, and this one does not

| Run | Finding | What was seen |
|---|---|---|
| `smoke` | B2: an archive had 965 of 966 | The closing `wallet balance` had sent a sweep 61 ms before, and the archive said that it had not caught up to then. The recorder now waits a second there. |
| `full-size`, first run | B18, D16: a gateway got SIGKILL | A process does not end so by itself, and memory was plentiful. The sender was not found. Process ids came round every three minutes, and `security/rig.py` kills ids of nodes that are long dead. It did not repeat. |
| `full-size`, second run | B10, D13: 42 absences were no gap | The rig's times were off. It noted the end of a pause 0.6 s after the host had ended it, and the host took 7 s to kill 40 validators, where the judge assumes 0.5 s if it has not seen one die. All 69 declared a gap. Those of the paused match the host's log, which does not say when each of the others died. |
| `local/backups`, first run | D32, D35, D36: commands timed out | By mistake it shared ten cores with a dozen runs. The repeat was only late. |
| `local/hole-fills`, first run | D42: "never refused, so this shows nothing" | The recorder was 13 s late. The repeat was only late. |
| `security/forged-amendments`, `starved-feeds` | 0.88 s and 7.3 s | On shared cores. Alone, 0.05 s and 0.09 s. |

The set-ups of four scripts broke on shared cores, and each passed when repeated: `security/seats-taken`, `validator/clock-leap-stops-pruning`, `validator/confirmed-payments-lost` and `wallet/sdk-bank-cancels-pay-back`.
`overload/outage-rebound` refused to run on so busy a machine. `money/recovery` had not ended after 20 minutes, and was stopped with no verdict. The other timed scripts of `overload` and `promises` were not run.
Ten runs that were started together by mistake were stopped before any verdict, and started again. So was a first `control`, on a saturated disk. A first `rebound` was stopped too, at half its rate.

Earlier checks left open why `pay` is late when the load's payers are not. A likely cause: each `pay` uses about 120 ms of CPU, nearly all in sequence, so full cores stretch it most.

## Blind spots of the heavy judge

- It times the Rust `pay` of one wallet, and never the SDK's.
- It excuses any failure of a `settle` or `audit --save-cut` during the faults. Here two failed with no quorum up, and three were ended at their 60 s on starved cores.
- It verifies no seal and rebuilds no log, but takes the audit's word. The local judge does both, at a low rate.
- It takes a hosted fault's times from the schedule, and not from the host.

## Repeating it

By this check's durations, the first three commands take about 9, 16 and 10 minutes on ten cores. The last two take 15 and 28, and can run beside them on other cores. Keep `TMPDIR` and `OUT` on a disk that nothing else uses.

```sh
check="python3 -m blackbox promises --out $OUT"
$check --scale 0.25 heavy/control heavy/rebound wallets-rebound f-out full-size     # if `control` is late, no time shows anything
$check --scale 0.1 --jobs 3 chaos-2 liars-and-services heavy/liars banks-lose-both archives-in-turn unopened posted-receipts \
  wallet-snapshots till-snapshots till-snapshots-unmirrored sdk-snapshots sdk-chaos late-readers readers services power \
  heavy/disks-in-turn both-disks-in-turn every-disk heavy/lost-votes long-cut memory
$check --jobs 3 local/liars disks bad-disks amendments strangers holes wallets backups floods
$check --scale 0.5 ten-minutes
reproductions/run -j 4 archive money wallet bank storage validator known reader security
```
