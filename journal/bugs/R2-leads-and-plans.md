# Leads, and plans for open bugs

Testers and fixers (models) left these. None has been isolated or tried, unless it says so.

## What the fixes leave

Each bug's own entry has more.

- **With lost disks and lost history,** an upgraded bank does not see a pay-back in the lost part, and may credit that payment.
- **A bank that `5de9e3f4` upgraded** lists an undecided payment twice in a statement, and after a restore may change one in which that payment's deposit crosses an end.
- **`pay` with no reference,** killed between printing its result and exiting, pays anew when it is run again.
- **For the first 10 s of a cut,** an archive or a bank gives old answers to questions that do not ask for `fresh`, and an archive takes a pass that was voided meanwhile.
- **An order that changes nothing** and names a stale `replaces` counts as a copy, and fences nothing.
- **A falsely dated vote** between two runs of `settle --until` can make them differ.
- **Two tills with the key** that open one label in one second make the same request once in a million times. Only one of them then knows of giving it up.
- **After an operator's salvage,** an archive is ready without a part that it still cannot read. Any start with no `index` counts as the order to salvage.
- **While an archive is down,** the SDK gives no balance at a bank that has started meanwhile. With all of them down, a bank that crashed while it cancelled its own payments does not start.
- **With skewed clocks,** a split vote has taken 6.2 s to end. Delivery nodes hedge only for the nodes that were listed at their start.

## Plans

- **KL1.** Waiting for every archive after any power cut would close it. One archive that is down would then stop all payments until operators vouch.
- **KS3.** Archives could fetch a draft that validators have begun to sign, and finish it.

## Leads

- Under a load average of 600, the readers of `test_beside` have twice quit or not caught up.
- Once in 745,000 checks, an archive's `incoming` list lacked a payment from before its `caught_up_to`, with no horizon. The final lists were whole.
- An archive stops copying receipts from a removed one at once, and the manual's step does not wait for `peers_not_copied` to be 0.
- An account that is opened just after any restart of an upgraded bank shows good payments as `doubtful` while its bank is down. Seen twice.
- After a skip, an account with 6,000 lost payments and a daily limit was still refused at its eighth `pay`.
- One run of the lab ended with "BOOKS DIFFER", though banks and statements agreed. The lab's `onward.rs` is the suspect.
- `local/hidden-votes` once failed B2, for a payment with a deadline of 12 ms. `local/amendments`, `wallets`, `backups` and `splits` were late on a very busy machine, and want a quiet one.
- A program that asks a validator for amendments pins no link key, since the answer proves itself. D45's words do not allow for that.
- Seen once: archives that each got a new disk in turn dropped a timely receipt, after its liar had logged a late vote. A cut-off may then change (`known_payment.rs`).
