# Leads, and plans for open bugs

Testers and fixers (models) left these. None has been isolated or tried, unless it says so.

## What the fixes leave

Each bug's own entry has more.

- **Where `5de9e3f4` did the upgrade,** M8 remains for exactly equal sums until the operator takes the changelog's step, and M9 for accounts that were already opened.
- **With lost disks and lost history,** an upgraded bank does not see a pay-back in the lost part, and may credit that payment.
- **A cut-off reference** is paid again if the rows were reordered, or if the number after its stump was paid too.
- **`pay` with no reference,** killed after it has saved its receipt, pays anew when it is run again.
- **For the first 10 s of a cut,** an archive or a bank gives old answers, and an archive takes a pass that was voided meanwhile.
- **An order that changes nothing** and names a stale `replaces` counts as a copy, and fences nothing.
- **After a skip,** a wallet says `unknown` for a frozen account, while its bank is down, and for another amount on a bill from before the horizon.
- **The Rust library's `Refund`** takes the number 0, which makes a till call a paid sale unpaid.
- **Two tests of the till are weaker,** says their reviewer (a model): `a_request_is_paid_once…` reads events only after the pay-backs, and `give_up` in `serving.rs` retries any 503. The simulator's judge of gaps accepts an earlier start after a witness's clock has jumped.
- **A falsely dated vote** between two runs of `settle --until` can make them differ.
- **Two tills with the key** that open one label in one second make the same request once in a million times. Only one of them then knows of giving it up.

## Plans

- **U3.** An archive answers `NewestSeal` before it has caught up. Waiting for its `/ready` would deadlock after a power cut, since that needs a quorum of validators. It could remember on disk that it began empty, and not count until it has once been level.
- **S5.** No message asks a validator for its amendments. `Amendments::exchange`, which a validator and its witness use, could serve.

## Leads

- Under a load average of 600, both readers of `test_beside` once quit or did not catch up. Its logs were not kept. Thirteen more recordings passed, twelve of them on one core.
- Under heavy load, `a_node_that_starts_without_some_files…` once found a ready validator without its first payment, and the SDK's "takes a receipt from its payer…" once got `in_use` just after `close`.
- A second bank process did not take over within 20 s while the first was busy with orders. Seen 8 times in one run.
- A bank that restarts with one of three archives down still gave a `horizon` 45 s later.
- An account that is opened just after any restart of an upgraded bank shows good payments as `doubtful` while its bank is down. Seen twice.
- A gateway says ready while two of six validators are short of room.
- A stalled bulk request can give 503 to an unfreeze whose new key was refused, so resending it lets the old key pay.
- A closed shop may go on selling, and cannot pay back.
- `wallet serve` gave 500 for `pass_needed` while its account was being changed. The SDK's `pay` threw a bare `TimeoutError`.
- The SDK's `wallet.returned` can say 0 on the word of archives that lag.
- After a refill, only the payee's bank's feed may have a `horizon`.
