# Fuzzing

`fuzz/run SECONDS [TARGET]...` runs libFuzzer on the stable compiler, without a sanitizer: our crates forbid unsafe code.

"No panic" is a weak check for a verifier, and random bytes never get past a signature. So the targets start from one small
signed history with a liar in it, and assert that whatever verifies is true of that history.

Each target ran for ten minutes on one core of a busy machine.

| Target | Millions of runs | Target | Millions of runs |
|---|---|---|---|
| `messages` | 145 | `refund` | 32 |
| `text` | 71 | `signature` | 16 |
| `network_file` | 15 | `statement` | 14 |
| `bundle` | 9 | `feed_page` | 26 |
| `record` | 10 | `log_recovery` | 5 |
| `proof_file` | 25 | `replay` | 16 |
| `receipt_batch` | 26 | `witness_link` | 54 |
| `extract` | 22 | | |

Two findings, both needing a faulty witness, and both now tests in `crates/validator/tests/rules/restarts.rs`:

- A checkpoint that named a shard which does not exist made replay panic.
- An acknowledgement in place of the entries asked for ended a refill early.

## Ports and files

Every place that decodes bytes from elsewhere was then listed, and those with no target got one. Where a port or a folder is the
way in, the target runs the real nodes in its own process. That is slow, but nothing is imitated. Each ran for 621 s on a busy
machine, with no finding in that last run.

| Target | What it reaches | Thousands of runs |
|---|---|---|
| `frames` | Length prefixes and farewells, cut anywhere, with every read cancelled | 154,869 |
| `handshake` | Either side of TLS, up to where a key is needed | 829 |
| `requests` | Greetings and requests on a validator's, a gateway's and an archive's links | 69 |
| `http_gateway`, `http_archive`, `http_bank` | Paths, parameters, cursors, headers and bodies | 659, 532, 707 |
| `answers` | The JSON that wallets read from archives and banks | 24,703 |
| `event_stream` | A till's stream | 6,456 |
| `config_files` | Every role's config, both kinds of key file, a devnet's plan and manifest | 4,333 |
| `purse_entries` | Any entries in a purse's log | 78,810 |
| `wallet_files`, `bank_files` | Flipped, zeroed, cut and missing files of a purse, a till and a bank | 42, 19 |

The findings were all in how fjall takes damage, and are tests in `crates/bank/tests/service.rs` and `crates/wallet/tests/liars`:

- **A keyspace that lacks one file is deleted, and made again empty.** Losing the sums loses deposits, and losing the names of
  credits would count them twice. A bank and a till now refuse to start.
- **A list of files is read without its checksum.** One made a till ask for 141 GB. `store::find_damage` now checks first.
- **No checksum covers a batch's place in the journal.** A bank showed a limit of 0, since an older row hid its deposit. At first
  that was caught only for deposits. [Now nothing is written to that journal](../archives/damaged-stores.md).

Writing `purse_entries` showed that replay panicked on an entry for a payment that it did not hold. That is now an error.

Not fuzzed: the lab's own files, and what the relay and the reader do with
a liar's messages once decoded, which is the simulator's part. `bank_files` has deposits but no credits.

## Exports and statements

`export` writes a whole exported folder from its input, audits it, extends it and audits it again. Any log that comes out must
have the true digest of its cut. `statement` was rewritten to draw up a chain from whatever cuts and receipts it is given, so
that a wrong hash no longer stops it at the door. Each ran for eleven minutes on one core of a busy machine: 0.47 million runs
and 21 million. Neither found anything. The history is too small to reach the files of the embedded store.

## An archive's files

Both targets open a real archive's files as `kill -9` left them, give it what it lacks, and ask it everything, at about 50 runs a
second. `archive_files` overwrites, cuts and removes files, and wants an error or the truth. `archive_rows` changes index rows, journal
entries and the checkpoint under checksums that hold, and wants no panic. The first ran for 23 minutes and 64,000 runs after its first two
findings were mended. The second's last ten minutes, 33,000 runs, found nothing. The tests are in `crates/archive/src/drill` and `src/disk`.

- **Wrong answers.** With a keyspace's `current` file missing, or its list of files damaged, the archive served histories and logs with
  parts missing. It now checks the lists, and one key of each table, and rebuilds the index from the journal.
- **Panics**, now errors: a tally with an unknown validator or the wrong size, a record of no validator or out of order, and an
  address near 2⁶⁴.
- **An abort.** fjall sizes an allocation from the end of a table's file before it checks the checksum. Footers are now
  [checked first](../archives/damaged-stores.md), and the index is rebuilt.

## After the stores were mended

Ten minutes each, on one core of a very busy machine, with no finding in these runs.

| Target | What it reaches | Thousands of runs |
|---|---|---|
| `pem_files` | A certificate and a key for HTTPS, as text and as what it encodes | 3,667 |
| `config_files` | As above, key files included | 2,131 |
| `tables` | Any writes, then damage, then more writes, against a model | 15 |
| `bank_files`, `wallet_files` | As above | 21, 47 |
| `archive_files`, `archive_rows` | As above | 11, 12 |

- The first run of `pem_files` found that a refusal quoted the line that did not parse. In a file that holds both certificate and key,
  that can be the key. The test is in `crates/service/tests/http.rs`.
- libFuzzer starts with short inputs and lengthens them as runs go by. At 30 runs a second they were still 4 to 6 bytes long after
  a minute, too short to say where to do damage. `fuzz/run` now allows long inputs from the start.

## Before the first release

All 32 targets ran for 75 s each from their seeds, on a busy machine: the first 16 by name at `d279367`, and the rest at `ff12bce`. That is 65
million runs, but only 1,900 to 7,000 for each of the six slowest, which open real files or links. They found no bug in the product. Two targets failed, because
their own checks were wrong:

- `tables` removed all four files of a store, and expected its rows or an error. An empty folder is a new store, and must now show no rows.
- `witness_link` expected the newest entry to survive a resync. A resync now leaves what lies before the checkpoint for the scrubber to
  fetch. Those entries, and no others, may now read as damaged.

Both then ran for 75 s with no finding. They, `replay` and `log_recovery` ran for 60 s more at `5f0f180`, also with none.

`witness_link` then excused too much: any request to resync or discard, even a refused one. Now only an accepted one does. After a million runs it found a bug that has nothing to do with
the excuses. A witness that was told to discard back into entries that a resync had skipped took them for a failed disk, and stopped. It now starts its copy afresh, as a restart
would have made it do, and refuses a resync that would skip everything. 28 million more runs found nothing.

On the released code, `3e542cb`, all 32 ran for 75 s each, and one failed. `archive_files` took one page of a log for the whole of it, though a page stops short of damage and the next one
reports that. It now reads to the end, and requires every record or an error. Somebody who had not written the change judged it as strict. That input then passed, and so did 60 s more.

At `9f54a98`, all 32 ran for four minutes each, at the lowest priority on an overloaded machine. None found a fault. Four ended early, on an input that took over 30 s: `wallet_files`, `tables`, `bank_files`
and `archive_rows`. Run again alone, each of those inputs passed within 2.3 s. Later commits, which change the archive's, bank's and wallet's files, have not been fuzzed.
