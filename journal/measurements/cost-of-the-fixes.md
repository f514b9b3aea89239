# What the fixes since format 2 cost

Commits `5de9e3f4` and `b9ad56cb` ran in turn, three times each, as release builds on an otherwise idle machine with 32 AMD EPYC cores:

```sh
bench/one-machine.sh rate-60000 "--validators 6 --rate 10000 --seconds 10 --whole-scheme"
```

| Case | Figure | `5de9e3f4` | `b9ad56cb` |
|---|---|---|---|
| 60,000 a second | Payer's p99, ms | 182, 107, 101 | 94, 105, 99 |
| | Validator, µs a payment | 46.3, 46.0, 46.6 | 44.7, 45.8, 45.5 |
| | Gateway | 15.3, 15.5, 15.8 | 15.7, 15.8, 15.9 |
| | Reader | 10.2, 8.1, 8.0 | 8.4, 8.3, 8.3 |
| | Archive | 10.3, 8.9, 9.0 | 9.1, 9.2, 9.1 |
| The whole scheme | Payer's p99, ms | 36.9, 37.1, 37.9 | 37.6, 39.2, 37.4 |
| | Payee's p99, ms | 45.8, 45.6, 46.6 | 46.3, 47.1, 44.8 |

No run broke a promise. The medians of gateways' and readers' CPU are about 2% higher, and no figure is worse in every run.

The lab's payers and tills keep no journals, so this does not show what a real wallet or till now spends on asking the archives. A few more fixes followed `b9ad56cb`.
The larger costs are in availability, and each [bug's entry](../bugs/README.md#rows-of-the-open-bugs) has its own.
