# Lost files and unmounted disks

The procedures of [operations.md](../../docs/operations.md) were tried on `eb86c7d7`, with six validators on an overloaded machine. The scripts are in `reproductions/storage`.

## Found

Each showed at least twice, and passed with `--control`.

| Script | What was seen | Cause |
|---|---|---|
| `oldest-file-passes-for-pruned` | A witness loses the oldest file of its log, and is ready. Its validator's disk is then replaced, and the validator never starts again. | A log begins at its oldest file, so the loss looks like pruning. The two copies never compare where they begin. |
| The same, `--backup` | The validator is put back from a backup that has the file. It deletes that file, and never starts again. | A resync drops whatever the other copy seems to have pruned. |
| The same, `--validator` | A validator loses its oldest file before the archives have all of it. They read its log no further, though the witness has every record. | The same as the first. |
| `busy-bank-ends-no-scrub` | A bank that takes about ten deposits a second does not restore a file that its mirror has lost, in the 90 s that it was watched. It then does not start without its own disk. In another run no round ended in 430 s. | A round ends only if nothing was written during its last rest. Until then it rereads the newest file alone. |
| `mirror-unmounted-while-running` | A quiet bank's mirror is unmounted. The bank fills the mount point, and takes a deposit with both copies on one disk. The deposit is lost with that disk. | Files are opened by path, and the disks are compared only at the start. |
| `audit-of-no-statements` | `audit --cut`, given a folder with no statement, passes with no confirmed payment. | It takes the empty cut. |
| `status-aborts-without-certificates` | `status` aborts on a machine with no trusted certificates. | It expects that its HTTP client can be made. |

The script of the busy bank takes three minutes on such a machine, since it must first fill a file of the journal.

## Held

- **The seeding of the TLS library.** `audit`, `settle` and `status` each passed twice at nice 19 beside a busy loop. Twelve audits that were paused for 12 s just after their start all passed. Sixty nodes that were stopped in their first 170 ms all exited with 0.
- **The repair of a running bank's journal, when the bank is quiet.** In three rounds, each of three files was removed, cut, flipped, zeroed or replaced by a shorter copy, on one side or the other. The copies became equal, and the bank came back from one alone with all of its 127,002 deposits in the end.
- **A middle file** that a validator or a witness had lost was repaired.
- **Damage to `books/log`**, of five kinds, gave an error or a statement with the right positions. A changed body was named by `--check`, and not by the next settlement.

## Leads

Seen once:

- If a file in `books/log/logs` is lost or cut short, `settle` advises another `--from`. By reading, only moving `log` aside cures it.
- With no trusted certificates, a validator and an archive turn ready. By reading, they cannot ask the archives for amendments, and say so only at the debug level.

Read only:

- A validator, a witness and an archive scrub through files that they hold open, so they would not notice that one of those had been removed.
- If one old file of a bank's journal is damaged in both copies, other files that are restored in the same step are neither logged nor counted.
- No alert watches `tallyline_bank_scrubbed_seconds`.
- A restored bank credits an account before its deposits are repeated, so a deposit that once came near 2⁶³ could be refused.

Not tried: HTTPS, the systemd unit, and an upgrade between two builds.
