# Leads, and plans for open bugs

Testers and fixers (models) left these. None has been isolated or tried, unless it says so.

## What the fixes leave

Each bug's own entry has more.

- **With lost disks and lost history,** an upgraded bank does not see a pay-back in the lost part, and may credit that payment.
- **A bank that `5de9e3f4` upgraded** lists an undecided payment twice in a statement, and after a restore may change one in which that payment's deposit crosses an end.
- **`pay` with no reference,** killed between printing its result and exiting, pays anew when it is run again.
- **For the first 10 s of a cut,** an archive or a bank gives old answers to questions that do not ask for `fresh`.
- **An order that changes nothing** and names a stale `replaces` counts as a copy, and fences nothing.
- **A hidden, backdated vote** between two runs of `settle --until` [can make them differ](../readers/false-dates-and-cut-offs.md).
- **Two tills with the key** that open one label in one second make the same request once in a million times. Only one of them then knows of giving it up.
- **While an archive is down,** the SDK gives no balance at a bank that has started meanwhile. With all of them down, a bank that crashed while it cancelled its own payments does not start.
- **Delivery nodes** hedge only for the nodes that were listed at their start.
- **Passes of `5de9e3f4`** seem to count removals once in 60,000. No removal voids such a one, and it gets 503 at a delivery node until it is renewed.
- **`member check`** knows another member's key only where `public.toml` is in the folder.
- **If damage covers every header after a fork,** a bank still mends those records from its other journal.
- **A lost pay-back** still blocks a wallet whose attempt at it had died (W4).
- **A payment to a treasury** up to 30 s after a restore's end stays with the bank.
- **A reference that is reworded or translated** is a new bill, since [no rule can tell it](R2-spellings-that-no-list-has.md) from next month's. So is a month in a seventh language after `01/2027`.
- **`pay --reference`, `wallet serve` and the SDK** answer a repeated bill with its first payment, even if that went back.
- **A starting archive** does not wait for an added one's receipts if every node takes over a second to give its amendments.
- **One refused connection** can keep a wallet from its nearest gateway for an hour.

## Leads

- Under a load average of 600, the readers of `test_beside` have twice quit or not caught up.
- After a skip, an account with 6,000 lost payments and a daily limit was still refused at its eighth `pay`.
- One run of the lab ended with "BOOKS DIFFER", though banks and statements agreed. The lab's `onward.rs` is the suspect.
- `local/hidden-votes` once failed B2, for a payment with a deadline of 12 ms. `local/amendments`, `wallets`, `backups` and `splits` were late on a very busy machine, and want a quiet one.
- A program that asks a validator for amendments pins no link key, since the answer proves itself. D45's words do not allow for that.
- On shared cores, an SDK till's events ran 3 to 8 s behind among double payments, `local/closed-splits-and-liars` had a median of 4.6 s, and `heavy/deadlines` had 87 late proofs.
- A skip is recorded only in a bank's journal, so one that loses both disks again needs another.
- With every archive down, a second device that has missed a payment signs, and stays `pending`. Seen twice.
- By reading, one reset link lets a restored archive say ready for a moment, and an edge that reaches only its bundler may answer `no_quorum` after 2.5 s.
- At a load of 500 on 16 cores, three recordings of the black box's self-test never finished, and a till logged that a source lied about a validator's new key. They passed on a quieter machine.
- Once in three tries, on crowded cores, an SDK request had no outcome 40 s after five validators had been restarted, paused for 16 s and resumed. With the Rust till, 42 such tries all ended within 3 s, and with both tills side by side, 158 within 6.5 s.
- One `pay` took 10.7 s while two of 11 validators, a gateway, a bank and all archives were down or recovering.
- A suspended bank's wallet once said both that its payment was saved and that nothing was signed.
- Once, with the faults of `local/chance` on three cores, the recorder stopped after 42 s and never ended. Its error was lost.
- A backup that was copied over both of a bank's folders, without emptying them, made it refuse to start.
- By reading, after a bank's skip a replaced first key can get a new pass until the key order is repeated.
- With three stuck payments, a restored bank refused three periods, and gave them once `statements` was deleted. A second pass over the failed boundaries might narrow KW16.
- The warning of a wallet's skip can overstate the loss: it said 36.01 EUR where 4.00 was lost.
- On an open network, a wallet with an old network file could not skip while a removed archive still ran.
- A pay-back that waits for the daily limit logs a warning every second.
