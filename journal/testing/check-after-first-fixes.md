# The check after the first fixes

Someone who wrote none of the fixes ran [the check](../../blackbox/heavy) against [the list of promises](../../docs/promise-list.md), with every node its own
process on one machine. All 38 scenarios ran: the 31 of the check at `aeb8a07`, and seven new ones. The counts are of 55 runs, with 5.1 million honest payments,
54,000 cheats and 684 faults.

**No run lost a confirmed payment, confirmed money twice, paid a bill twice or made money. Requests can fail to end, an audit can lack a confirmed payment, a small
reader catches up very slowly, and the second is still missed.**

## What limits these results

- **The loads were a quarter to a half of the scenarios' own**, at most 13,500 a second. `control` failed at full rate, at 0.5, at 0.3 and at 0.25 while a hypervisor took 23 to 35%
  of the cores. It passed at 0.5 once that had stopped, with a p99 of 307 ms. So a missed second counts below only if under a tenth was stolen, or a fault explains it. Most other runs missed it too, by up to 9 s, and show nothing either way. A bug that needs the full rate could not show.
- **The code changed meanwhile.** Each scenario's last run is below. Those at 0.3 ran two at a time on ten cores, and most of the late ones beside another run on other cores.

| Commit | `SCALE` | Scenarios |
|---|---|---|
| `b6eee06`, before the wallet's fixes | 0.3 | `disks-in-turn`, `unopened` |
| `6ba18a8` | 0.3 | `chaos-1` to `-4`, `services`, `liars-and-services`, `late-readers`, `long-cut`, `hot-payer`, `power`, `f-disks-unread`, `smoke`, `banks-lose-both`, `till-snapshots-unmirrored` |
| `8e23a58` | 0.25 | `f-out`, `f-out-31` |
| `8e23a58` | 0.5 | both controls, the three `f-out-and-*`, `hidden-votes`, `no-gateway`, `outage`, both rebounds, `lost-votes`, `readers`, `liars`, `every-disk`, `f-disks`, `both-disks-in-turn`, `archives-in-turn`, `posted-receipts` |
| `1ee8cea` | 0.5 | `wallet-snapshots`, `till-snapshots` |

## Results

| Promise | Result | Scenarios and counts |
|---|---|---|
| B1, D5 | held | 35,434 proofs verified by the black box's own code, and 7.4 million confirmations by readers. Not Rust against TypeScript. |
| B2, B11, D8 | **BROKEN** | `late-readers`: [the audit calls two confirmed payments pending](../bugs/N-check-audit-lacks-handed-in.md). The same two made its findings under B1, D23 and D32, which compare with the audit. Otherwise held, also in the scenarios that lost payments at `aeb8a07`. |
| B3, B4, B16, D14 | held | 5.1 million ranges. No reader took back a confirmation or widened a range. |
| B5, D9 | held | `readers`, `late-readers`. |
| B6, D40 | **BROKEN** | With no gateway, payments wait until one is back: 2,545 for up to 6.5 s in `no-gateway`, and about 3 s in the snapshot scenarios. Narrowly: `f-out-and-slower` 26 payments, up to 1.02 s (8.8 s in a run with 39% stolen), and `wallets-rebound` 28, up to 1.15 s. Readers took up to 1.06 s in `hidden-votes`, 1.03 s in `rebound` and 1.12 s in `lost-votes`. Payers kept the second in `outage` and `rebound`, at half their rates. |
| B7 | held | Every honest payment got its receipt, and every backlog drained. |
| B8, D10 | held | 1.3 million seals, and 78,248 votes found in the logs. |
| B9, D12 | held | Every forker was convicted, and no honest validator. |
| B10, D13 | held | 143 absences. |
| B14 | **BROKEN** | `control` at full rate, which overloaded the machine, in 3 of 3 runs. The reader with 16 MiB forgot undecided payments, and fetched their receipts at about 900 a second. In the longest run it still lacked 30,222 of 322,506 over two minutes after the last receipt, and was still gaining. Whether it ends whole (B2) was not seen. The reader with default memory did. No script shows this yet. |
| B15 | held | `f-out` (slowest 953 ms, with 34% stolen), `f-out-31` (222 ms), `f-out-and-stalls` (519 ms), `f-out-and-slow` (490 ms). |
| B18, D3, D35, D36, D37 | held | 12,090 bills and pay-backs were paid once, through kills, backups, restores from the key and silent snapshots. No node crashed. |
| B19 | **BROKEN** for a till with no mirror | `till-snapshots-unmirrored`: in each of two runs, 10 requests that had been `paid` were `undecided` after a silent snapshot, with no liar. None became expired. Held for validators, archives, banks and wallets. |
| B20, B21 | held | `both-disks-in-turn`, `disks-in-turn`, `archives-in-turn`, `banks-lose-both`. |
| D1, D2, D4, D6 | held | 53,804 cheats, 9,135 rivals, and 17,168 payments sent again. |
| D15 | held | Every validator and witness was ready within 10 s. |
| D20, D21, D28 | held | 209,992 answers of archives and 82,106 of banks. |
| D22, D31 | held | 415 receipts with a hidden vote were posted, and 136 accepted by payees. Archives were killed, paused and wiped in turn, but did not lose power. |
| D23, D32, D34, D38 | held | 3,984 takings and 2,527 pay-backs. Every wallet's balance was exact. No honest payer's vote was split on purpose, which [is known](../bugs/M17-split-vote.md) to break D38. |
| D24, D25, D26 | held | 222 statements, and 663 audits and settlements. |
| D27 | held | 63,618 balances. |
| D29 | held on a quiet machine | 5,674 credits were timed. Some took up to 4.7 s in early runs of `readers` and `power`, at a load average over 300. |
| D30 | held | Of 547 payments to unopened accounts, 338 went back and 209 were credited. No bank paid back any of 1,263 payments to open accounts. The operator left no account out. |
| D33 | **BROKEN**, by a fix | [Requests stay undecided](../bugs/N-check-request-never-ends.md) with no old disk: 3 in `late-readers`, with skewed clocks, and 4 of 44 in `wallet-snapshots`, with the archives down. 4 of 37 did in `till-snapshots`. Those two had none at `6ba18a8`. |
| B12, B17 | not checked | They need many machines, or ten minutes at the peak. |
| B13, D7, D11, D16 to D19, D39, D41 to D47 | not checked | They are left to `python3 -m blackbox local`, which was not run for this. |
| D48, D49 | not checked | Nor were the TypeScript SDK and the explorer. |

## Changes to the check

The new scenarios are `posted-receipts`, `archives-in-turn`, `unopened`, `banks-lose-both` and the three `*-snapshots*`. On the programs of `aeb8a07`, `banks-lose-both` found 29 payments to open
accounts paid back. The other six have not been seen to catch the bugs that they were written for.

A wallet's cancels no longer count as one bill. A bank that has lost both folders may answer with a lower limit if it gives a `horizon`, until its operator is done. A request that
only a lost disk had need not end (X25).

Five findings were the check's own, and it was mended and run again. Its operator said `complete` although the disks had been put back a second time (D28). It took an order
that got no answer in 3 s for a wrong balance (D27), or for a broken set-up. Its snapshots left later folders in place (D32). Its merchant never settled a request after a snapshot with no mirror (D33). And it stopped a
reader that was still fetching receipts.
