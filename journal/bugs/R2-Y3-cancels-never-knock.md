# Y3. A busy device shut out giving up and restoring

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** Beside a device that paid ten bills a second, giving up a sale got 503 for a minute, and `wallet restore` never ended. A large batch could also run out of patience before its fourth lost run.

**Cause.** Only runs counted their losses and knocked, and only by number.

**Fix.** Runs, notes and probes all pass through `take_turn` (`crates/payer/src/payer/claims.rs`). Two losses are enough once they have taken 3 s, in the SDK too. The SDK has no probes. Its notes were overlooked, and are [fixed separately](R2-X29-sdk-notes-never-knock.md).

**Tests.** `a_restore_gets_a_turn`, `a_note_gets_a_turn` and `a_device_whose_tries_take_seconds_knocks_after_two` in `crates/payer/tests/decisions/turns.rs`, and the SDK's `payer.test.ts`.

**Cost.** The busy device now pauses for 2 to 10 s for these too.
