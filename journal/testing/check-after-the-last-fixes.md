# The check after the last fixes

The black box and its scripts were run against [the list of promises](../../docs/promise-list.md), with every node its own process on one machine of 32 cores without IFMA. The commands were those that
[the last independent check](check-after-sixth-fixes.md) had left, and they were run by a model that wrote some of the last fixes. The last change to the product is `9f969268`.

**No run lost a confirmed payment, confirmed money twice or paid a bill twice.** The broken promises are the README's known issues, and limits of time on starved cores.

## Outcomes, on a very busy machine

These ran on `de84557c`. The two later fixes touch the pruner, the asking for a lost file, descriptors, an audit's retry, large deposits and a refund that is being cancelled. Their scripts pass on `9f969268`.

| What ran | Result |
|---|---|
| 21 heavy scenarios at a tenth of their rate, and 8 local ones | Every finding was one of time, with load averages of up to 375. All missed B6, and some B7, B15, B18, D29, D39, D40 or D44. |
| 212 scripts | 203 passed, and 7 showed known issues. `security/starved-feeds` was late, and a paused signer's set-up broke with its files in memory. Both passed when they were repeated, the first on quiet cores and the second on a disk. |
| Among those, the 51 scripts of the first list's lost data and money bugs | All passed but `wallet/split-vote`. |

## Times, on `9f969268`

Nothing else ran, but three runs shared the machine, with ten cores each. The figures are the slowest payment in ms.

| Script | Three runs |
|---|---|
| `overload/slow-quorum`, with a late validator | 491, 511, 512 |
| `overload/garbage-from-validators` | 169, 186, 192 |
| `overload/splitting-gateway` | 624, 624, 627 |
| `overload/two-hung-gateways` | 807, 808, 811 |
| `promises/slow-validator` | 502, 503, 508 |
| `promises/pay-waits` | 613, 618, 631 |
| `promises/hidden-votes` at a quarter of its rate, `promises/rebound` at 8,000 a second | Each passed three times. |
| `overload/courier-timers-starve` at 6,500 a second | It passed three times, with under 2% of the backlog left. In earlier runs the code also passed without [its fix](../bugs/Z7-courier-backlog.md). |
| `overload/outage-rebound` | 919, **1,120**, **8,974** |
| `overload/stand-alone-rebound` | 977, **1,170**, **1,772**. On busy cores it had taken 2,800 and 8,100. |

`overload/outage-rebound` then ran six more times, in turn with a build that lacks [the gateway's turns for a crowd](../bugs/N-gateway-crowd-stalls-it.md), in case those were the cause. It passed five times, and once its control failed.
The other build passed three times, took 8,250 ms once, and twice its control failed. So the miss is older. All three misses came when the script had measured a capacity of over 26,400 a second, and so chose its highest loads.

| Scenario | Result |
|---|---|
| `control`, `f-out`, `rebound`, `power`, `lost-votes`, `late-readers` and `chaos-2`, at a quarter of their rate | Every promise that they check held. |
| `wallets-rebound`, at a quarter | **B6 and D40 are broken:** 122 payments took up to 1,721 ms. That is [known](../bugs/Z6-stand-alone-rebound.md). |
| `local/wallets`, `amendments`, `backups` and `disks`, two at a time on ten cores | All were late, and so was the recorder, by up to 12 s. In `amendments` a payment took 29 s, which was not traced. The first two were repeated on 16 cores each, and held. |

B12 and the systemd units were not checked. Neither were 150 validators or a long outage on this code.

## The simulator and the fuzz targets

On `9f969268`, seeds 500,000 to 507,999 and 1,000 seeds with `--disks` passed, and each of the 32 fuzz targets ran for 90 s with no failure. Seeds 0 to 99,999 passed on `065109b1`.
The planted bugs of `cargo xtask bugs` were not run again.
