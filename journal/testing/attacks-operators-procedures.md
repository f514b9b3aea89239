# Attacks on the operator's procedures

The procedures of [operations.md](../../docs/operations.md) were followed on `2fd76a4`, with a crash, a slip or one more fault in them. The network was that of
[money, by chance and by the book](money-by-chance.md): six validators that prune after 3 s, three archives, two banks, and some 60 payments a second.
Its judge counted the money afterwards. The machine was badly overloaded, so no time was judged.

## Found

Each showed in three runs of three, and its control passed twice. The names are those of their scripts in `reproductions/money`.

| Script | What was seen | Cause |
|---|---|---|
| `skip-on-a-backup` | With the archives' history lost, a bank is started on a backup and skips. Its operator deposits what is "held or lost", and the limit is then above what the account owns. | The backup had credited some lost payments. Neither the page nor the bank leaves those out. |
| `skip-with-a-validator-away` | Archives skip lost history while one validator is down, and never read its log after its return. With another validator down, payments with receipts stay `pending` at every ready archive, and are not credited. | A log is skipped only when its own validator says that it has pruned. |
| The same, `--gone` | After a hole, an archive on a new disk never copies the log of a validator that is gone for good, even with `skip_lost_history`. | The same. |
| `full-witness-after-an-amendment` | A validator that has signed a draft does not start or prune while its witness's disk has no free block. It says `replaying the log`. | The start waits for the file of drafts to be written again. |
| `books-ahead-of-the-journal` | A bank refuses a backup that was taken while it ran, in words that no procedure has. Without `books` it starts. | `books` was copied last, and that error gives no advice. |
| `status-of-a-restored-bank` | Banks that wait for their operators answer 503 for every account. `status` calls them ready, and exits with 0. | Readiness ignores an unfinished restore. |

## Held

| Tried | How much |
|---|---|
| The README's demo and walk-through, and `devnet` again after SIGTERM and `kill -9` | Once |
| Forming a network with TLS and a mounted mirror; deposits with `curl`, a pay-back and a statement | Once |
| Backups of a running validator, witness, archive, bank and mirror, put back whole, over the old folder or in part; folders emptied or half removed; kills during the next start | Some 170 restores, 31 of them on a bank whose journal had two files. A bank sometimes asked for its `books` to be moved, which cured it. |
| Real full disks under a validator, a witness, an archive, a bank and its mirror: running, rebuilding and empty | 15 cases |
| An archive's journal cut or damaged, another's journal, index or folder in its place, a full disk and kills during the salvage | 13 cases. The positions matched the payments. |
| `settle` killed, on a full disk, twice at once, with `--cut`, and with its folder or parts of it put back, removed or damaged | 135 cases, and `--check` passed |
| All three archives replaced in turn by new ones with new keys, with a rolling restart for each new network file | Once |
| A bank added, resumed and restored, and a founder suspended, while the other nodes and wallets kept the first network file | Once. Both files gave one digest. |
| The banks' and wallets' procedures of `money/recovery` with a validator down, and with an archive down; the archives' with a validator down | Once each |
| A second copy of a validator, with both restarted whenever they stopped | 25 rounds, and no evidence |
| A second copy of a bank, with payments to accounts that are just being opened | 60 rounds |
| A bank with over 1,600 markers restored three times, with kills in the middle | Once |
| An old file of a bank's journal damaged in both copies, and put back | Once |
| 26 extreme settings | None stopped a node |

Two runs, one of them that of the full disks, ended with deposits missing. The script had not repeated the orders that got no answer, and each missing sum was exactly that of those orders. A third
run of that script failed in the same way, and passed once it repeated them. `money/lost-history` with a validator down left an SDK wallet 3 short. That has the shape of
[a known issue](../bugs/N-money-skip-loses-credits-and-releases.md), and was not traced.

## Leads

Seen once:

- A second `damaged-9` beside an earlier `salvaged-9` stops the archive with only `Directory not empty`. The page says to remove `salvaged-1` alone.
- With a slash at the end of a URL in the network file, `status` shows `Not Found` for that node.

Reasoned, and not run:

- A restore repeats "each order that you ever sent". That includes deposits that were refused with 404 or 409, which may then be taken.
- The end of the time in which a bank holds payments comes from one receipt's timestamp. Another receipt for the same skip may give another, so a later restore could credit a payment that was deposited.
- The list for a skip comes from `audit --from books/log`, which ends at the last statement and does not count the statements' receipts.
- A validator keeps an archive's last word while that archive is away, so it may prune on the word of a disk that is lost.
- `amendment sign`, run as root for the first draft, leaves a folder that the validator cannot write, and its next start may wait as with a full witness. [Since fixed](../bugs/N-operator-signing-as-root.md).
- A bank or an archive does not act on SIGTERM while it rebuilds its books or index.
- `compose.yaml` has a bank's two volumes on one disk, which the bank refuses. Its health checks and `prometheus.yml` use plain HTTP, where the page sets up TLS.

Of these, [the second backup](../bugs/N-operator-second-backup-stops-an-archive.md) and [`compose.yaml`](../bugs/N-operator-compose-has-one-disk.md) have since been fixed.
The refused deposits and the later restore are in [the skip on a backup](../bugs/N-operator-skip-on-a-backup.md).

Not tried: the systemd unit and the container, an upgrade between two builds, and an archive's journal of several files.
