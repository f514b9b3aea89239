# KW5. An old copy shows an old balance and a short list

Status: fixed where the wallet can tell

**Found by.** A model that read the project's own journal.

**How it showed.** With archives that were away or behind, a snapshot or an empty journal gave no sign that it lacked payments.

**Cause.** The SDK counted an archive that gave a `horizon` as having answered in full. `wallet list` did not heed how many archives had answered (A7).

**Fix.** The SDK no longer counts such an archive, as the Rust wallet did not. Archives that lag without saying so, or a majority that lie, still cannot be found out without signing, which `restore` does. The SDK's `payments` is only what the journal has, so call `balance` first.

**Tests.** "takes no balance from archives that say they may lack payments" in `sdk/typescript/test/standing.test.ts`.

**What it costs.** The SDK's `balance` throws `no_archive` while most archives give a horizon.
