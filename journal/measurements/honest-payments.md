# What format 2 costs an honest payment

Changeable keys came after the first comparison with format 1. The aim is a p99 and a validator's CPU within 10%.
`fb2e9d43` and `037f3474` ran in turn on 32 quiet cores of an EPYC, with no violation:

```sh
bench/one-machine.sh "--validators 150 --rate 1000 --seconds 8 --archives 1" "--validators 6 --rate 40000 --seconds 8 --archives 1"
```

| | Format 1 | Format 2 | The median's change |
|---|---|---|---|
| 150 validators: p99 in ms | 103, 94.2, 85.5 | 94.2, 84.0, 81.9 | -11% |
| A validator's µs a payment | 104, 101, 94.5 | 102, 102, 95.7 | +1% |
| A witness's | 12.1, 11.4, 10.6 | 14.2, 13.9, 13.2 | +22% |
| A gateway's | 609, 596, 558 | 627, 646, 601 | +5% |
| A reader's | 384, 385, 346 | 439, 435, 406 | +13% |
| An archive's | 423, 429, 386 | 493, 492, 456 | +16% |
| Six validators: p99 in ms | 70.1, 69.1, 69.6 | 70.7, 72.2, 70.7 | +2% |
| A validator's µs a payment | 45.1, 46.5, 45.6 | 48.1, 50.0, 47.1 | +5% |
| A witness's | 1.9, 2.0, 1.9 | 2.3, 2.5, 2.2 | +21% |
| A gateway's | 20.9, 21.7, 21.2 | 21.6, 22.7, 21.1 | +2% |
| A reader's | 7.8, 8.4, 7.8 | 9.8, 10.2, 9.3 | +26% |
| An archive's | 8.2, 8.9, 8.3 | 10.8, 11.7, 10.7 | +30% |

The aim is met. Before changeable keys a validator's changes were 0% and +5%, so they added nothing that shows.
Witnesses, readers and archives, which the aim does not cover, take 13 to 30% more. That was not profiled.
