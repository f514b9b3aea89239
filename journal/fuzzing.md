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

Not fuzzed: TLS framing, HTTP, config files, the wallet's event stream, and the archive's and the bank's own files.

## Exports and statements

`export` writes a whole exported folder from its input, audits it, extends it and audits it again. Any log that comes out must
have the true digest of its cut. `statement` was rewritten to draw up a chain from whatever cuts and receipts it is given, so
that a wrong hash no longer stops it at the door. Each ran for eleven minutes on one core of a busy machine: 0.47 million runs
and 21 million. Neither found anything. The history is too small to reach the files of the embedded store.
