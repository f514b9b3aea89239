# Attacks on the fixes of the one second (Z4 to Z8)

By a model that wrote none of them, on a crowded machine. Nothing here measures speed.

## What broke

| Where | What | Now |
|---|---|---|
| Z4 | A validator that was asked for places once could answer any number of times. The budget lends room for one answer, so by arithmetic a liar could make a gateway hold 1,024 places in each of 1,024 invented bundles, about 400 MB, for one bundle in flight. | A test showed it. The attack on the gateway's budgets found it too, and its fix and test were kept. |
| Z4 | A liar's places took its vote out of a bundle that β + 1 had cited. The fetch then stopped, the honest voter was never asked for places, and the payment got no receipt from that bundle in flight. | Fixed. The test failed before. |
| Z5 | `promises/snapshot-pays-twice` paused only the gateways, so its payments now reached the validators and it told another story. | It pauses the validators too. |
| Z7 | It was called fixed on a change to its script alone. | Partly fixed, and listed as a known issue again. |

## What held

- **Work for a validator (read).** `GetPlaces` names at most 1,024 stamps, a link has one served at a time and four waiting, and each read and each hashing takes a turn of the
  semaphore that bounds `GetBodies`. Strangers together still get a quarter of a thread. It is cheaper for them to use that up, since they need not read an answer, and a wallet's own relay waits in the same queue.
- **What it may read (read).** Only released entries, as for bodies.
- **Forgery (read).** A place counts only if it hashes to the cited root, which commits to the count and so to the index. Votes are checked as before.
- **Formats (read).** Both messages are in the protocol, the vectors, the SDK's test of them and the `messages` fuzz target, which only decodes.
- **The last resort (read).** A busy gateway does not bring it into use, and its relay ends with its session. The backlog's window does not pace it.
- **Set-ups that strand a payment (read).** Every other test, black-box story and script that hides or stops the gateways from a Rust wallet hides the validators too, or names its routes.
- **A slow machine (ran).** The four tests that use `strand` pass with the validators paused for 4 s and 20 s longer. The test of metrics passes when its payment goes past the gateways.
- **Z8 (read, and its test ran).** The learnt path is still at most the time taken, and concerns only that validator's link.

## Changed tests

| Test | Verdict |
|---|---|
| The dispatcher's schedule | As strict. It is exact, and the old schedule is pinned for busy gateways. |
| `strand`, `a_payer_who_is_kept_waiting…`, `holes.rs`, the scripts' `view` | As strict. `strand` now also waits until the resumed validators are ready. |
| The black box's retry rule | It follows the protocol. |
| The lab's sockets (Z6) | Sound, since real wallets share no sockets. It changes the measurement and not the system, and the journal now says so plainly. |
| `overload/courier-timers-starve` (Z7) | The fault and the limit are the same, but the run that failed now gives no verdict, and the passes were at a lower rate. Not shown to be as strict: of nine runs at 4,000 and 6,500 a second, eight failed their control. The other was of the old code, and showed the bug. |
