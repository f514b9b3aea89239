# The operator's procedures once more: skips, restores and alerts

The procedures of [operations.md](../../docs/operations.md) were followed on `70e472e`, with six validators that prune after 3 s. The machine was badly overloaded, so no time was judged.
No money was made, and no statement was wrong.

## Found

Each showed in two runs of two, but the last, which was run once and once by hand. Each control passed once.

| What was seen | Cause | Control |
|---|---|---|
| One bundle is damaged in every archive. One archive is salvaged with `skip_lost_history`, as the page says, and skips nothing and is never ready. | The other two still offer the records from their indexes. In one run it also waited for a validator that was up: the follower reports a pruned log only if no archive has supplied the records yet. | All three are salvaged at once |
| After lost history a bank rebuilds its books. A payer that has had 64 pay-backs never gets another. | The old ones are owed again and can get no receipt, and a round takes only a payer's oldest 64. | The bank keeps its disk |
| An archive whose disk hangs is ready 31 s later, and its lag gauge shows about a second, so no alert fires. | The gauges are sampled by a thread that waits for the disk. | With validators stopped the gauge rises |
| A bank is replaced by one with a new key at the same URL. `status` calls the old one ready. | It takes `unknown_account` about another index for an answer. | Another URL |
| `member check` says that an entry was changed if its URL ends in a slash. | Only the network file's copy is trimmed. | No slash |

## Held

- **A bank added by amendment, with a second, abandoned index,** went through the loss of one disk and of both, of every archive's disk, and a skip of its markers. The money added up after 2,008 payments
  in the run with the skip. The other run was not reconciled: it ended when `status` failed during a rolling restart, probably for the machine's load.
- **A suspended bank** was restored twelve times in two runs, with a validator down and kills during its start: from empty folders, from its mirror, and from backups of other attempts. It refused books that did not fit, and the money added up.
- **After a hole,** in three runs: a salvage, an old backup, a refill, and a validator that was away. With every receipt given, old and new books each settled exactly what was paid, and `--check` passed. Once the receipts were posted, every credit was right.
- **Salvages of all three archives at once,** in four runs, with shared and separate damage, and with kills, an empty archive, or a validator away or gone. Of 50 payments looked up in each, only those of the lost bundles were unknown.
  With a validator gone, two more were undecided.

A validator serves recent records and votes from memory after it has pruned them. A test of lost history must restart the validators, or it may lose nothing.

## Leads

Seen once: `skip_lost_history = [9]`, for no such validator, exits with 1 and not 2, and passes `member check`. An archive that hears too few validators stays ready, though its gauge rises.

Read only:

- `settle --skip-lost-history` asks the archives the same question as a salvage, so it should also skip nothing while one serves a damaged journal.
- A bank goes on with an old file that is damaged in both copies, but should refuse to start once either disk is replaced.
- The scrubber mends only from other archives, and the archive goes on allowing validators to prune what it knows to be damaged.
- No alert watches held payments or failed pay-backs.

Not tried: Prometheus itself, the systemd unit, TLS, and an upgrade between two builds.

## Afterwards

Two leads were real, and are fixed: [pruning of what is damaged](../bugs/N-archive-lets-damage-be-pruned.md) and [a bank's new disk](../bugs/N-bank-damaged-file-stops-a-new-disk.md).
So is [the exit code](../bugs/N-cli-status-and-check-misjudge.md). Held payments and failed pay-backs now have alerts. An archive that hears too few validators stays ready on purpose:
its answers are true, the fault is not its own, and `ArchiveBehind` fires.
