# The check by a tester

Someone who wrote none of the code ran the black box against [the list of promises](../../docs/promise-list.md), on the release programs of `2fd76a4`, with every node its own process on one machine.
It began with the scenarios that [the last check](check-after-second-fixes.md) had left out. There were about 100 runs: 27 heavy ones, over 20 local ones and 50 of scripts.

**No heavy or local run lost a confirmed payment or confirmed money twice.** These were not among the known issues, or are worse than listed:

1. **`reader/lost-payment-is-never-settled` shows its bug again**, in six runs of six. A bundle is lost on every voter's disks, and its receipt is posted. The one validator that had missed the payment then stamps it, and `settle`
   neither asks about it nor names it, in 20 statements. An audit calls it pending. With that validator down it is settled, and `--receipt` settles it too. By reading, `ask_if_overdue` takes a payment with so few votes to have waited no time, whatever the loss notices say.
2. **`money/lost-history` failed in 12 runs of 12.** In 11, an SDK wallet that nobody had asked to cancel was short, by 1 to 4 units and once by 691, and `balance` failed. That looks like
   [the lost cancel](../bugs/N-money-skip-loses-credits-and-releases.md), now brought about by [the unit that leads each batch](../bugs/N-wallet-batch-holds-a-unit.md). There was no control.
3. **In the twelfth, two accounts could spend 582 and 727 more than they owned.** It did not repeat, and was not traced. The script deposits lost pay-backs, where the procedure prefers their receipts, so it may be the script's fault.
4. **`local/floods` missed the second by far.** From `forged-bundles` on, 695 of 1,967 payments were late, `pay` took up to 7.8 s, and a credit 74 s. Nothing was wrong or stuck. The attackers shared the nodes' ten cores. A repeat, at a load average of over 1,000, was far worse, and its background loads ended without all their receipts. The machine has not been ruled out. A third run, of the same programs at a load average of about 200, held every promise.

## A second judge

A separate program, which shares no code with the black box and is not kept, read the raw files of all 27 heavy runs and found nothing. It had 1,632,297 honest payments, 22,219 cheats and 2,298,174 confirmations by readers, and it verified 17,820 receipts.
It checked rivals, overdrafts, bills, balances, limits, takings, statements, ranges, past-perfect times and the order of votes, and that no reader or archive takes anything back. It caught each of five spoiled records.

## What was run

| Kind | Runs |
|---|---|
| Heavy, on ten cores | `smoke`, and `control` at half its rate (p99 307 ms). |
| Heavy, at a fifth of their rates on five cores | `chaos-2` to `-4`, `f-out`, `f-out-31`, `f-out-and-stalls`, `f-disks`, `f-disks-unread`, `every-disk`, `disks-in-turn`, `liars-and-services`, `long-cut`, `hot-payer`, `memory`, `posted-receipts`. |
| New mixtures, likewise, which all passed | Chaos in every pair at once (three seeds); chaos with pay-backs and snapshots of wallets and tills (two); three power cuts with lost disks; shops under skew, liars and outages; banks that lose both disks amid chaos; hidden votes amid chaos. |
| Local | `floods`, `overload`, `crashes`, `clocks-and-cuts`, `clock-steps`, `upgrade` (from the same version), `hole-fills`, `forgetting`, `lost-history`, `mirrors`, `one-forgets`, `hidden-votes`, `liars`, `amendments`, `strangers`, `holes`, `bad-disks`. |
| Scripts | All of `archive`, `known`, `money`, `reader` and `security`, `wallet/split-vote` and `wallet/snapshot-changes-outcome`. |

Other work kept the rest of the machine and its disk very busy, with load averages of hundreds, so times show little. The heavy runs from `f-out` on, and the local repeats, kept their files in memory. The rebounds, 150 validators and the other scripts were not run, so "held" does not clear a known issue that they show.

## Results

| Promise | Result | Where |
|---|---|---|
| B1, B3, B4, B5, B8, B16, D1, D2, D5, D6, D14 | held | Both judges. But see the third finding. |
| B2, B11, D8 | **broken** | The first finding. In `local/liars` an audit also lacked two payments that a wallet had paid, as in [the forker's known bug](../bugs/N-check-forkers-votes-stop-resending.md). |
| B6 | **broken** | With no gateway up, in `local/crashes` (4.3 s). Otherwise see below. |
| B7, D7 | **broken** on an overloaded machine | Only in the repeat of `floods`. |
| B9, B10, B13, B14, B15, B21 | held | B14 only by scripts. |
| B12, B17, D49 | not checked | They need many machines, `ten-minutes`, and `cargo xtask test`. |
| B18 | **broken**, by time alone | The last client was overdue in `floods` and `mirrors`. In the repeat of `mirrors` the faults themselves took 66 s of the 52 allowed. |
| B19, D33 | **broken** | `wallet/snapshot-changes-outcome` shows [its known bug](../bugs/M8-restored-till-changes-outcome.md). |
| B20, D27, D36 | **broken** | The second and third findings, which need every archive's history lost. Held elsewhere. |
| D3, D32 | held | The command's table files the audit of `local/liars` under these. No bill was paid twice. |
| D4, D9, D10, D12, D13, D15 to D24, D26, D28, D30, D34, D35, D37 | held | |
| D11 | held | `local/disks`, once, on five cores. |
| D25 | **broken** | The first finding. |
| D29 | **broken**, by time alone | `floods`. Credits were also late in seven other runs. Four were repeated, with none late. |
| D31 | held | `posted-receipts`, and hidden votes amid chaos. The table files the first finding here too, but that script asks no bank. |
| D38 | **broken** | `wallet/split-vote` shows [its known bug](../bugs/M17-split-vote.md), and the second finding. |
| D39 | **broken**, by time alone | `local/wallets`, once, on five cores. |
| D40 | held | `local/overload` and the outages, at low rates. |
| D41 | **broken**, by time alone | The fourth finding. |
| D42, D43, D45 to D48 | held | |
| D44 | **broken**, by time alone | `local/amendments`, while the recorder was 1.4 s late. |

## The second

`chaos-3`, `clock-steps` and `mirrors` missed it on five cores and the shared disk, and kept it on ten with their files in memory. `chaos-4` had one `pay` of 1,043 ms, and was not repeated.
`disks` and `wallets` missed it on five cores while the machine was busiest, and were not repeated. `forgetting` missed it both times. In the repeat, 24 payments took up to 1.6 s, some seconds after every validator had been killed and restarted.

## Leads

- Whether a pay-back that is deposited under its id, and then posted by a wallet or till of its own accord, explains the third finding.
- `floods` on a quiet machine, with the attackers on other cores, to see why credits stay behind for a minute.
- The late payments of `forgetting`.
