# Readiness and repair, in detail

[The operations guide](../../docs/recovery.md#a-lost-disk) says what an operator does. These are the rules behind it that need no action, as they stood
when format 2 was introduced. Most came from [a bug](../bugs).

## Validators and witnesses

- A witness stays ready if its validator stops, since its copy is still whole. It stops being ready while either disk cannot save an amendment or take the other's drafts,
  and if its own `amendments` folder does not answer a comparison for 10 s.
- That both are ready shows that neither lacks a file that the other could give it, and not that every entry reads back. Each rereads 256 entries a second, past the page cache.
- A node whose file is removed, replaced or cut short stops within a second. Copying it back takes 8 s or more for each file.
  Entries since the validator's last checkpoint come first, 8 MB to a round trip, since its votes depend on them.
- A record of drafts that fails four reads in a row with `EIO` counts as damaged. `amendment sign` refuses if the validator's folder has no log and its witness has no drafts.
- A validator acknowledges an amendment once its witness has saved it too. Validators and gateways ask the archives for missed ones as they start, and one archive each second after that.
  They also give an archive any that it has missed.
- A validator that does not believe its clock gains no more than 5 s on its witness's. A step of the witness's clock alone is ignored.
- A start with 14 million accounts read up to 1.5 GB of log under format 1, and took about 12 s of CPU.

## Gateways and archives

- A gateway stops being ready within about 5 s if too many validators fall silent, even if their links stay open. It reads only so many bytes a second from each.
- An archive stops being ready once no sync has finished for 20 s.
- No restart clears `tallyline_archive_damaged`. The archive lets no validator prune what is damaged, or anything later in that log.
- With `skip_lost_history`, each log goes on from the lowest record that another archive or its validator has. A salvage leaves out only damaged records, and those that stamp a damaged bundle.
  Every log waits for a validator that is away if some record lacks a bundle that no archive has. The log of a validator that was away is skipped in the same way when it returns,
  even without the option, since it stands before the horizon.
- `tallyline_archive_unrecalled_payments` counts the payments about which a refilled archive still answers `catching_up`.

## Banks

- A bank rereads both copies of its journal as it starts, and again a minute after each round. `tallyline_bank_scrubbed_seconds` says when a round last ended.
- Its `/ready` reports a stalled feed after 15 s. Ordinary credits never wait for the feed of disputed payments.
- It shows a horizon, also as `tallyline_bank_horizon_seconds`, until no archive's feed has one.
