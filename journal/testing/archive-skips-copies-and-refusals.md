# Testing the archive's fixes for skipping, copying, cursors and `catching_up`

The fixes are those from `aa7d13e` to `9bf7961`. All runs used release programs as separate processes, on a busy machine.

## Found

Each has a script, which comes with its fix, and a control that passed.

| What was seen | Script | Runs |
|---|---|---|
| One lying archive of two makes the other skip records that the validators still have. With `skip_lost_history` and the validators paused for 5 s, all six logs got holes that a restart did not fill, and a confirmed sale was a 404 with a horizon. | `storage/lying-archive-makes-a-hole` | 3 of 3 |
| Without the option, it sends a log that stands before the horizon to record 2^40, with an unsigned head. The validator returns and is not read. With another validator down, a sale was still pending 30 s after its receipt. | The same, with `--no-option` | 3 of 3 |
| After a restart with another archive down, the explorer says that real evidence "proves nothing". It does not read `held`. | `bank/explorer-withholds-evidence` | 2 of 2 |
| `amendment fetch` exits with 0, no warning and no suspension, when the only archive that is up says `catching_up`. | `storage/fetch-hides-catching-up` | 2 of 2 |
| After a refill, the explorer's "Try again" sends the refused cursor again. | `storage/explorer-keeps-a-refused-cursor` | 2 of 2 |
| An archive that is stopped during its start can die of SIGABRT, in a handshake on the listener's thread, after it has logged `stopped`. | `storage/stop-during-the-start-aborts` | 2 of 2, at the 12th and 269th stop |

The last one's control had only 114 stops, too few to say that a ready archive never does it.

## What held

- The five scripts that first showed the bugs pass, `money/skip-with-a-validator-away` also with `--gone`.
- The archive's 58 integration tests passed three times in a row. They include the one for rot in a stopped log, which was not tried otherwise.
- One archive was down for good, the other was on an empty disk, and every validator, gateway and bank was restarted. All turned ready, and a payment was credited.
  `pay`, `status`, `audit` and all steps of a suspension ended with 0.
- An archive was sent 528 SIGTERMs in the first half second of its starts, over 30 rounds with no index, half of them with a flipped bit. After each round it counted the same 20,485 payments.

## By reading only

- The Rust and SDK tills keep no history cursor, and begin each search without one.
- Copied evidence and awaited votes are verified, and bounded for each validator and payment. No abuse was found. A record's 1,024 stamps keep evidence within a frame.
- The changed tests are as strict as before for what they test. `accusations` in `fates.rs` now takes a 503 as well as a 200, so those tests no longer show that the list is
  served whole. The new tests in `refill.rs` cover that route. The change to the SDK's `messages.test.ts` was not reviewed.

## Leads

- Heads from another archive are not verified, so a liar should be able to raise `ArchiveLogStuck` for any validator that is down. Its remedy points to `skip_lost_history`.
- After a false skip, the archive's acknowledgements may let validators prune the only honest copies.
- An honest third archive should prevent both false skips. That was not run.
- Other nodes have the same listener, and may abort in the same way.
- A lying archive that changes its `Imported` cursor for ever should keep `/v1/evidence` at 503, and keep the copier busy without a pause.
- The SDK was not run with an archive down. The clock fix had only its own script.
