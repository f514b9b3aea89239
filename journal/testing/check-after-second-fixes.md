# The check after the second fixes

Someone who wrote none of the fixes ran `python3 -m blackbox promises` against [the list of promises](../../docs/promise-list.md), on the release programs of `aba6670`, with every node its
own process on one machine. There were 113 runs: 28 heavy, 11 local and 74 of scripts. The heavy ones had 1.9 million honest payments, 20,592 cheats and 397 faults.

**No run lost a confirmed payment, confirmed money twice, paid a bill twice or made money. Four broken promises were not among the known issues, and now are:**

- [A forker's later votes leave honest payments pending in an audit of a cut](../bugs/N-check-forkers-votes-stop-resending.md).
- [A paid request is undecided after a backup, though nobody lies](../bugs/N-check-paid-becomes-undecided.md).
- [With every gateway down, only Rust wallets can pay](../bugs/N-check-clients-need-a-gateway.md).
- [`pay` exits after the second while an archive hangs](../bugs/N-check-pay-exits-late.md), which a fix caused.

## What limits these results

- **Later commits were not checked.** They change the audit, batches of bills, keeps, the gateway's forwarding after an outage and a validator's wait for archives.
- **The loads were a fifth to a half of the scenarios' own.** `control` held at 0.5 on ten cores, which is 13,500 a second, with a p99 of 207 ms.
- A time shows nothing if the recorder was over 200 ms late, or a hypervisor took over a tenth of the cores. Such runs still count as broken below.

| Cores | Scale | Runs |
|---|---|---|
| 10 | 1 | `smoke` |
| 10 | 0.5 | `control`, `hidden-votes`, `f-out-and-slower`, `outage`, `long-outage`, both rebounds, `full-size`, and `local/wallets` a second time |
| 8 | 1 | `promises/hidden-votes`, `pay-waits`, `pay-exits-late`, `clients-need-a-gateway`, `overload/splitting-gateway`, `two-hung-gateways` |
| 8 | 0.2 | `readers` a second time |
| 4 | 0.2 | `banks-lose-both`, `unopened`, the four `*-snapshots*`, `late-readers`, `liars`, `posted-receipts`, `archives-in-turn`, `chaos-1`, `sdk-chaos`, `both-disks-in-turn`, `power`, `services`, `lost-votes`, `readers` |
| 4 | 1 | `local/liars`, `checkouts`, `wallets`, `sdk`, `backups`, `amendments`, `bad-disks`, `disks`, `strangers`, `holes` |
| 2 | 0.5 | `ten-minutes` |
| 2 | 1 | `promises/audit-lacks-handed-in`, `request-never-ends`, and three at a time every script in `wallet`, `bank`, `storage` and `validator` |

## Results

| Promise | Result | Runs and counts |
|---|---|---|
| B1, D5 | held | 32,163 proofs verified by the black box's own code in the heavy runs. |
| B2, B11, D8 | **BROKEN** | By the forker's later votes, in `local/liars`. The command's table files that under D3 and D32, whose judges compare with the audit. Held in every other run. |
| B3, B4, B5, B14, B16, D9, D14 | held | 1.9 million ranges, and 3.2 million confirmations by readers. |
| B6, B15, D39, D40, D44 | **BROKEN**, by time alone | See below. B15's one finding is `pay`'s late exit. |
| B7, B17, D15 | held | Every backlog drained. 154 returns, one after ten minutes. |
| B8, B9, B10, B13, D10 to D13 | held | 1.2 million seals, 78,585 votes found in the logs, and 141 absences. |
| B18, B20, B21, D16 to D22, D28, D31 | held | 195,506 answers of archives and 72,633 of banks. 211 receipts with a hidden vote were posted. |
| B19, D33 | **BROKEN** for a till with no mirror | Three of 895 requests went from paid to undecided. `wallet/snapshot-changes-outcome` shows [its known bug](../bugs/M8-restored-till-changes-outcome.md). No request failed to end. |
| D1, D2, D4, D6, D7 | held | 20,592 cheats, 8,153 rivals, and 15,746 payments sent again. |
| D3, D23, D32, D34, D35, D37 | held, but see B11 | 5,970 bills, 1,220 pay-backs and 1,937 takings. The two payments that `local/liars` names have receipts in a statement. |
| D24 to D27, D30 | held | 147 statements and 31,436 balances. |
| D29, D36 | **BROKEN** on starved cores | `bank/liars-copies` took 26 s, and a restore failed in `bank/padded-history`, with three networks on two cores. Alone on two, both said ok. So [copies](../bugs/H4-repeated-stamps-and-copies.md) and [forgeries](../bugs/H6-padded-history.md) still outrun an archive that is short of CPU. Credits were also late in two local runs, as was the recorder. |
| D38 | **BROKEN** | `wallet/split-vote` shows [its known bug](../bugs/M17-split-vote.md). Balances were exact otherwise. |
| D41 to D43, D45 to D48 | held | D41 only by scripts, and D48 by scripts and `long-outage`. |
| B12, D49 | not checked | They need many machines, and `cargo xtask test`. |

## The second

| Cause | Runs |
|---|---|
| No gateway | The four snapshot scenarios: about 1,800 payments each, for up to 3.3 s. |
| `pay`'s wait for an archive | Those four, `late-readers` and `chaos-1`: up to 1,074 ms. |
| [The rebound](../bugs/Z2-new-payments-after-an-outage.md) | `rebound`, with nothing stolen: readers took up to 1.27 s for 13,648 confirmations, and one `pay` 1,029 ms. The lab's payers kept the second. |
| A quarter to a third was stolen | `outage` 1.04 s, `f-out-and-slower` 1.12 s, and `wallets-rebound` 3.9 s. |
| The recorder was late | `local/sdk`, `backups`, `amendments` and `disks`, on four cores: up to 3 s. |
| Probably too few cores, but not traced | `pay` took up to 1.5 s in `readers`, `lost-votes`, `local/liars` and `local/wallets`, on four. `readers` held on eight, and `local/wallets` on ten. A reader took 1,005 ms in `ten-minutes`, on two. |

The second held in `full-size` with 150 validators at 30 a second (slowest 512 ms), `long-outage` (414 ms) and `hidden-votes`. These scripts said ok: `promises/hidden-votes` at its full rate,
`audit-lacks-handed-in`, `request-never-ends`, `pay-waits`, `overload/splitting-gateway` (689 ms) and `two-hung-gateways` (821 ms).

## Not run

- Heavy: `chaos-2` to `-4`, `f-out`, `f-out-31`, `f-out-and-slow`, `f-out-and-stalls`, `f-disks`, `f-disks-unread`, `every-disk`, `disks-in-turn`, `liars-and-services`, `long-cut`, `hot-payer`, `no-gateway`, `memory` and the two larger controls.
- Local: `floods`, `overload`, `crashes`, `clocks-and-cuts`, `clock-steps`, `upgrade`, `hole-fills`, `forgetting`, `lost-history`, `mirrors`, `one-forgets` and `hidden-votes`.
- The scripts in `archive`, `known`, `money`, `reader` and `security`, and the rest of `overload` and `promises`.

## Changes to the check

One finding was the check's own. In `local/amendments` it called eight payments late that validators had to refuse: their bank was first unknown and then suspended, and the judge
counted from the end of the first bar. It now follows one bar into the next. On the same record it reports the other 23 as before, and still catches its spoiler. A second reader accepted that: the limit is the same, and the bars are in order, so only a time at which validators may refuse the payment is left out.
