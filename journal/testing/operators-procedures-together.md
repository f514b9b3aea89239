# The operator's procedures, several at once and across builds

The procedures of [operations.md](../../docs/operations.md) were followed on `4b2e675`, with six validators on a busy machine. No money was made or lost.

## Found

| Script | What was seen | Cause | Runs, and control |
|---|---|---|---|
| `money/better-backup` | A bank is started on empty folders or an old backup, and then on a better backup of `mirror` and `orders`. It never starts, and logs the words for lost history. After the `skip` that those call for, all that it had received is held. | Only a count ties `books` to the journal, so the first attempt's are believed. | 4 of 4. With `books` moved aside it starts, 2 of 2. |
| `known/old-draft-stops-an-added-bank` | A bank joins at a second index after a split, and a late signature completes its first draft. After `amendment fetch` it refuses its own disks. | It takes the lowest index that has its key. | 3 of 3. Without that draft it starts, 2 of 2. |
| `known/added-bank-needs-an-archive` | With the archives down, `pay` says that an added bank is not known, though that wallet has paid it before. | The wallet saves no amendment. | 3 of 3. With a fetched network file it pays, 3 of 3. |

## Held

- **The README's** demo and walk-through, once.
- **Procedures at once**, in two runs of 150 s under load, with validators that prune after 3 s. Archives were emptied, salvaged or given each other's folders, while banks lost one disk or both, validators
  and witnesses lost theirs or restarted with other settings, and `settle` ran throughout. The second run also suspended and resumed banks. Four starts in ten were interrupted by a signal. Every folder had a `lost+found`, and no node had a `TMPDIR`.
  The money added up after 8,176 and 7,116 payments, and `--check` passed on 56 and 57 statements.
- **A rolling upgrade from `2fd76a4`, and a downgrade to it.** Archives salvaged their journals, and banks asked for `books` to be moved. The limits that were looked at were right, and the audit passed.
- **Folders of `aeb8a07`.** Validators and banks refuse them, and archives salvage theirs. No audit found evidence.
- **An archive's journal of three files**, split by hand, with each missing in turn, with and without the index. It salvaged, or answered `damaged` and raised its alarm.
- `--create-log` repeated, and misused after one lost disk and after two. A bank added at a distant index. `settle --cut` with an old cut, and `audit` to a full device.

## Leads

Seen:

- A repair of a bank's newest file as it starts is logged and not counted, so `BankJournalMended` would not fire. [Fixed](../bugs/N-bank-repair-at-start-not-counted.md).
- A bank that restarts while every archive is down gives no allowance, for the 20 s that it was watched. The page says that it needs only a quorum. [Fixed](../bugs/N-bank-restarts-with-no-archive.md).
- If `data` is put back from before a restore and only `orders` is emptied, the bank keeps the wrong `books`, and asks for a restore although its mirror is whole. [The fix for books of another journal](../bugs/N-bank-books-of-another-journal.md) covers it: see `a_bank_refuses_books_from_before_a_restore_beside_a_whole_mirror`.
- At a suspended bank, one attempt to pay another bank keeps a wallet from paying within its own, until that payment is cancelled.
- A witness stays ready after its validator has stopped. This is not a bug. Ready means that its copy is whole, which stays true, since the validator signs nothing without it. That is what an operator must know when the validator's disk has failed. `tallyline_witness_connected` shows the link.
- An archive calls another version's journal damaged, and a validator asks whether its folder is the right one. Neither names the version.

Read only:

- A witness on a new disk may turn ready just before it has its validator's drafts. [Shown, and fixed](../bugs/N-witness-ready-without-drafts.md).
- An archive's index is tied to its journal only by length, as a bank's books are. [Fixed](../bugs/N-archive-index-of-another-journal.md).
- An archive whose journal has rotted unnoticed still tells validators that it holds that part. This is not a bug, by reading. It said so truly when it synced the entry, and rot can as well come a moment after
  the pruning, so no check before an acknowledgement would close the gap. Rot is the loss of one copy. Validators prune only what a majority of the archives hold, and the scrubber mends one from another.
- No alert watches the room on a witness's, an archive's or a bank's disk.

Not tried: the systemd unit, the container, Prometheus itself, TLS, and wallets' folders of another version.
