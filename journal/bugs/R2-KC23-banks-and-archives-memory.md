# Banks and archives were still growing when a run ended

- **Found by:** the release check, in a run of six minutes.
- **What was run:** the network of `heavy/memory` for 28 minutes, with 2.5 million payments among 2,200 accounts. One run, on three cores.

| MiB after so many minutes of load | 3 | 9 | 15 | 21 | 28 |
|---|---|---|---|---|---|
| An archive | 192 | 221 | 215 | 217 | 227 |
| The larger bank | 26 | 68 | 70 | 63 | 60 |
| The other bank | 21 | 45 | 42 | 39 | 41 |

- **Cause:** no leak showed. By reading, they were filling caches of fixed size: a bank remembers the ids of at least its last 900,000 payments, and an archive has those of `caches.rs`.
- **Fix and test:** none. A run of this length cannot rule out a drift of about 1 MiB a minute in an archive. A bank's 300 bytes for each account that has paid grow with its accounts, and not with time.
