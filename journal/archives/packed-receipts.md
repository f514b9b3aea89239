# A smaller receipt from an archive

An archive has only seals, so its receipt was 29 kB at 150 validators, against a goal of 16. With no change to what validators sign,
each of 120 votes needs a signature and the hash of the seal before: 11.5 kB. The rest is mostly Merkle paths.

| Option | Bytes, 13 stamps to a seal | 24 stamps |
|---|---|---|
| The first 120 votes | 29,200 | 32,400 |
| The 120 shortest | 28,700 | 32,100 |
| Siblings that several paths have, listed once | 16,500 to 22,600 | 18,800 to 26,400 |
| **The seals' leaves listed once, and each seal as positions in that list** | 15,600 to 15,700 | 17,400 to 17,600 |

These are from a model of 2,400 bundles a second, whose arrivals vary by 0.2 to 2 ms between validators. Sharing siblings depends on
validators having stamped in the same order, and real ones do not. Sharing leaves does not.

The second and the last were built. In `cargo bench -p tallyline-archive`, whose validators are scripted, over 300 receipts:

| Seals every | Plain: p50, p99 | Packed: p50, p99 | Checking: plain, packed |
|---|---|---|---|
| 5 ms, a validator's default | 27,901, 28,732 | **15,139, 15,707** | 1.0, 1.6 ms on a busy Zen 5 |
| 10 ms | 31,740, 32,850 | 17,347, 18,235 | 3.6, 4.0 ms without IFMA |

So it meets the goal narrowly, and only while seals are small. It was not measured on a real network of 150, where slow disks make
seals larger, and gateways at different distances make the list longer.

It is a kind of proof file of its own. At first it was served only to a client that asked with `?packed=true`. Now lookups, streams
and feeds carry it too, wherever its leaves take fewer bytes than the paths that they replace. With few validators and large seals they do not.
