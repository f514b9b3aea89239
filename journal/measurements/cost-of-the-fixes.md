# What the fixes since format 2 cost

Commits `5de9e3f4` and `4f7d6415` ran in turn, three times each, as release builds on an otherwise idle machine with 32 AMD EPYC cores:

```sh
bench/one-machine.sh rate-60000 "--validators 6 --rate 10000 --seconds 10 --whole-scheme"
```

| Case | Figure | `5de9e3f4` | `4f7d6415` |
|---|---|---|---|
| 60,000 a second | Payer's p99, ms | 475, 103, 103 | 207, 131, 117 |
| | Second copies | 0, 3,061, 1,257 | 0, 7,350, 7,668 |
| | Validator, µs a payment | 44.6, 44.4, 45.3 | 44.8, 45.5, 46.1 |
| | Gateway | 15.4, 14.9, 15.3 | 15.5, 15.2, 15.6 |
| | Reader | 10.7, 7.9, 8.1 | 7.8, 7.9, 8.1 |
| | Archive | 10.9, 8.5, 8.7 | 8.5, 8.6, 8.5 |
| The whole scheme | Payer's p99, ms | 43.5, 35.1, 34.6 | 61.4, 38.1, 38.7 |
| | Payee's p99, ms | 51.5, 44.3, 43.5 | 64.3, 45.8, 46.3 |

The lab counted no violation. The first run of each waited for its host's cores. By the medians, a payer's p99 is 27% higher at 60,000 a second and 10% higher in the whole scheme,
and validators take 2% more CPU. None of that was won back. At `b9ad56cb`, before the fixes to retries and gateways, the same comparison showed no difference (94, 105 and 99 ms against 182, 107 and 101).

The lab's payers and tills keep no journals, so this does not show what a real wallet or till now spends on asking the archives, or the SDK's second sync for each line. A few more fixes followed `4f7d6415`.
The larger costs are in availability, and each [bug's entry](../bugs/README.md#rows-of-the-open-bugs) has its own.

## Again at `a1ce3dad`

The command was the same, but the machine's host was short of cores in all but the first pair of runs.

| Case | Figure | `5de9e3f4` | `a1ce3dad` |
|---|---|---|---|
| Both | Seconds that cores waited for the host | 0.5, 59, 340 | 0.8, 591, 79 |
| 60,000 a second | Payer's p99, ms | 174, 111, 10,945 | 108, 12,452, 115 |
| | Validator, µs a payment | 45.2, 46.5, 46.4 | 46.5, 49.2, 45.2 |
| The whole scheme | Payer's p99, ms | 39.2, 187, 101 | 37.9, 179, 73.2 |

The lab counted no violation. Each release was overloaded in its one starved run. The others show no difference, but are too noisy to rule out the 27% above.

## Again at `f7a5c7e3`

The host was short of cores in every run.

| Case | Figure | `5de9e3f4` | `f7a5c7e3` |
|---|---|---|---|
| Both | Seconds that cores waited for the host | 291, 343, 73 | 355, 72, 69 |
| 60,000 a second | Payer's p99, ms | 6,226, 485, 270 | 354, 305, 340 |
| | Validator, µs a payment | 44.5, 39.4, 42.8 | 41.5, 43.5, 41.5 |
| The whole scheme | Payer's p99, ms | 81.9, 109, 58.9 | 99.8, 90.1, 68.6 |

The lab counted no violation. In the three least starved runs, the p99 is 13 to 26% higher at 60,000 a second, and 16 to 53% higher in the whole scheme. The old release has only one of those, so this is weak evidence.
