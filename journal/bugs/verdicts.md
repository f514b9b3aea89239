# A verdict for each fault that was read at `5de9e3f4`

A model listed these by reading the documents, the journal and the history, and ran nothing. Other models then tried them. A test that is named beside **open** is expected to fail.
A reviewer (a model) read each claim that no fix is possible. Where that only showed a fix to be costly, the row is open.

## Loses data or money

| | What happened | Verdict |
|---|---|---|
| [KL1](R2-KL1-snapshots-make-a-fork.md) | A validator on two old disks signs, though a slow archive has its newer seal. | Fixed, at [a cost](../validators/every-archive.md). |
| [KL2](R2-KL2-rot-in-other-entries.md) | An archive does not mend rot in receipts, outcomes or loss notices. | Fixed, where another archive has them. |
| [KL3](R2-KL3-ready-before-receipts.md) | A refilled archive is ready before it has the others' posted receipts. | Fixed, [after a snapshot too](R2-KL3-ready-on-a-snapshot.md). |
| [KL4](R2-KL4-pruning-on-a-stale-word.md) | Validators prune on an archive's stale word. | Fixed for a dead machine, and for entries that were saved wrongly. Later rot of one entry in most archives can be made rarer by pruning later, but not ruled out. |
| [KL5](R2-KL5-skip-does-not-ask-the-gone.md) | A skip gives up what a validator still has. | Fixed |
| [KL6](R2-KL6-ready-with-rot.md) | A validator or witness is ready with rot inside a file. | Fixed |
| [KL7](R2-KL7-old-or-missing-record-of-drafts.md) | An old record of signed drafts replaces a damaged one. | Fixed |
| [KL8](R2-KL8-lost-request-secret.md) | A shop that has lost its request secret forgets its sales. | Fixed: the label is refused until [the merchant decides](../wallets/lost-secrets.md). |
| [KL9](R2-KL9-requests-on-one-disk.md) | A till's open requests are on one disk. | Fixed for money. A lost request that is opened again gets a new code. |
| [KL10](R2-KL10-replaced-key-pays-after-a-skip.md) | After a bank's skip, a replaced key pays, and a balance is too high. | The key is fixed. No fix is possible for the balance, since no copy of the payments exists. |
| [KL11](R2-KL11-account-after-a-stolen-bank-key.md) | An account on which the thief of a bank's key has signed is unusable. | **Open:** `an_account_on_which_a_thief…` |
| [KL12](R2-KL12-damage-after-a-power-cut.md) | Damage to an SDK journal passes for a torn write. | Fixed |
| [KL13](R2-KL13-two-writers-with-no-lock.md) | Two machines open one SDK journal. | Fixed |
| [KL14](R2-KL14-two-file-systems-on-one-disk.md) | A bank takes two file systems on one disk for two disks. | Fixed |
| [KL15](R2-KL15-payments-that-never-go-back.md) | Some payments to no customer never go back. | Fixed. What a treasury was paid before its bank's upgrade stays. |
| [KL16](R2-KL16-whose-journal.md) | A bank's folder no longer says whose it is. | Fixed |

## Wrong answer

| | What happened | Verdict |
|---|---|---|
| [KW1](R2-KW1-forgotten-payment-never-ends.md) | A reader never calls a forgotten payment dead. | Fixed |
| [KW2](R2-KW2-forgotten-range-below-past-perfect.md) | A forgotten payment's range starts below a past-perfect time. | Fixed |
| [KW3](R2-KW3-tills-name-different-payments.md) | Two tills name different payments for one sale. | Fixed, but [**open**](../wallets/naming-a-payment.md) while each has heard of only one: `two_tills_that_have_each_heard_of_one_payment_name_the_same` |
| [KW4](R2-KW4-payment-in-doubt-has-no-horizon.md) | After a skip, a payment in doubt has no horizon. | Fixed |
| [KW5](R2-KW5-old-balance-with-no-warning.md) | A wallet on a snapshot shows an old balance. | Fixed |
| [KW6](R2-KW6-old-copy-says-open.md) | A till from a backup calls a paid sale open. | Fixed |
| [KW7](R2-KW7-removed-archive-says-ready.md) | A removed archive says ready. | Fixed |
| [KW8](R2-KW8-majority-of-the-old-list.md) | Running programs trust a majority of the old archives. | Fixed |
| [KW9](R2-A5-bank-behind.md) | A bank with a slow clock accepts an old feed. | Fixed |
| [KW10](R2-KW10-one-archive-hides-a-horizon.md) | The SDK's balance hides a horizon. | Fixed |
| [KW11](R2-KW11-old-amendments-without-a-warning.md) | An archive on an old disk gives old amendments. | Fixed |
| [KW12](R2-KW12-unconfirmed-payment-in-an-unheard-log.md) | A refilled archive denies an unconfirmed payment. | Fixed |
| [KW13](R2-KW13-audit-lacks-a-final-payment.md) | An audit lists a final payment as pending. | Fixed, but **open** for a given cut across a liar's broken link, with no test. |
| [KW14](R2-KW14-pending-to-a-stranger.md) | To a stranger, a payment that a rival killed stays pending. | **Open:** `a_stranger_is_shown_something…` |
| [KW15](R2-KW15-idle-gateway-says-ready.md) | An idle gateway, or a deaf archive, says ready. | Fixed |
| [KW16](R2-O5-earlier-statements-have-no-orders.md) | A restored bank changes a statement. | It gives the same one or refuses. The refusal is **open:** `a_restored_bank_gives_a_statement_again…` |
| [KW17](R2-archives-what-stays.md) | A payment that only liars voted for is forgotten with one archive's disk. | No fix is possible: no honest party has a trace of it. |
| [KW18](R2-KW18-closed-names-no-payment.md) | The SDK's `closed` names no payment. | Fixed |
| [KW19](R2-KW19-explorer-shows-a-liars-stamp.md) | The explorer shows a liar's stamp. | Fixed |

## Crash, hang or stuck

| | What happened | Verdict |
|---|---|---|
| [KC1](R2-KC1-cancel-never-hears-of-holes.md) | An account at its limit of holes cannot finish a cancel. | Fixed |
| [KC2](R2-H12-live-payments-die-behind-expired-ones.md) | Payments died though the quorum was back before their deadlines. | Fixed. It was not run again at full size. |
| [KC3](R2-KC3-deaths-that-nobody-explained.md) | Two added archives exited. | **Open,** and not reproduced, so it has no test. |
| [KC4](R2-KC4-quick-device-shuts-out-a-slow-one.md) | A quick device shuts out a slow one. | Fixed |
| [KC5](R2-KW8-majority-of-the-old-list.md) | A running client never calls an added archive. | Fixed |
| [KC6](R2-KW8-majority-of-the-old-list.md) | A bank never returns to a gateway that is listed again. | Fixed |
| [KC7](R2-KC7-ended-key-needs-an-archive.md) | With no archive, a wallet cannot pay after its bank's key has ended. | Fixed |
| [KC8](R2-KC8-second-pass-is-refused.md) | An SDK bill fails with `pass_needed`. | Fixed |
| KC9 | A barred payment holds up later bills. | Gone: `a_payment_is_cancelled_unasked_for_a_verified_suspension…` passes. |
| [KC10](R2-KC10-what-a-wallet-cannot-know.md) | A second device signs nothing while no archive answers. | A frozen account's `unknown` is fixed. The rest is **open:** `second-device-signs-nothing-while-archives-are-down` |
| [KC11](R2-U3-KL1-old-disks-are-vouched-for.md) | After a power cut, validators wait for most archives. | Fixed for [an archive that fails while the validator signs](../validators/excused-archives.md). **Open** for one that dies in the same outage. |
| [KC12](R2-KC12-crashed-bank-needs-an-archive.md) | A bank does not start without a quorum, or after a crash without an archive. | The second is fixed. No fix is possible for the first. |
| [KC13](R2-KC13-KS6-no-fix-is-possible.md) | One of two archives that stays down fills the validators' disks. | No fix is possible without pruning an only copy. |
| [KC14](R2-KC14-an-accounts-later-votes.md) | An account that has used up its later votes waits an hour. | **Open:** `split-votes-beyond-an-accounts-quota-stay-open` |
| [KC15](R2-KC3-deaths-that-nobody-explained.md) | Four failures that were each seen once. | **Open,** and not reproduced, so they have no test. |
| [KC16](R2-KC16-archive-exits-for-a-damaged-entry.md) | An archive exits for a damaged entry. | Fixed |
| [KC17](R2-KC17-unreadable-sector-stops-a-salvage.md) | An unreadable sector stops a node or a salvage. | Fixed. No bank was run on one. |
| [KC18](R2-KC18-damaged-books-stop-a-bank.md) | Damaged books, takings or indexes stop a program. | Fixed |
| [KC19](R2-KC19-manifest-finds-no-room.md) | A node stops after there is room again, or for want of a descriptor. | The first is fixed. The second is gone: a validator with 256 descriptors ran through a flood. |
| [KC20](R2-KC20-audit-gives-up.md) | An audit gives up on a busy or slow source. | Fixed |
| [KC21](R2-H1-cut-off-gateway-stops-payments.md) | Wallets wait behind gateways that refuse falsely. | Fixed |
| [KC22](R2-KC22-gateway-memory-grows.md) | A gateway's memory grows. | Fixed |
| [KC23](R2-KC23-banks-and-archives-memory.md) | Banks' and archives' memory grows. | Gone: both levelled off in a run of 28 minutes. |
| [KC24](R2-archives-what-stays.md) | What waits in a reader's links is outside `--memory-mib`. | **Open:** `the_bodies_behind_one_that_a_liar_withholds…` |
| KC25 | A fast clock holds up a wallet, and a suspension keeps a request open. | Gone: `a_payment_and_a_cancel_that_are_dated_ahead…` and the story `a-request-ends-though…` pass. |

## Security

| | What happened | Verdict |
|---|---|---|
| [KS1](R2-KS1-removed-node-uses-passes.md) | A removed node uses the passes that it has seen. | Fixed for passes that this release signs. |
| [KS2](R2-KS2-retired-keys-count-for-good.md) | A retired key counts among the f for good. | No fix is possible for a verifier that is offline. One for the others is sketched, and not built. |
| [KS3](R2-KS3-abandoned-draft-never-lapses.md) | An abandoned draft never lapses. | Fixed for drafts that this release signs, but **open** if the signers restart while no archive is up: `signatures_cannot_be_kept_though…` |
| [KS4](R2-KS4-replaced-key-probes-its-line.md) | A replaced key learns how much of its line is spent. | **Open:** `a_replaced_key_cannot_tell…` |
| [KS5](R2-KS5-forged-index-is-believed.md) | `settle` believes a forged index. | Fixed |
| [KS6](R2-KC13-KS6-no-fix-is-possible.md) | 256 networks take a validator's places for unlisted clients. | No fix is possible: they cannot be told from honest ones. |
| [KS7](R2-KS7-sum-of-quotas.md) | Thirty banks exhaust a validator, or one customer half of a bank's quota. | The first is fixed. The second is **open:** `one_customers_accounts_leave…` |
| [KS8](R2-KS8-KS11-a-banks-disk-and-its-release-route.md) | A customer grows a bank's books, or a liar an archive, with no alert. | Both have an alert. The liar's room at archives is **open:** `a_proven_forgers_bundles…` |
| [KS9](R2-KS9-lying-gateway-keeps-logs-behind.md) | A lying gateway keeps honest logs behind at readers. | **Open:** `a_lying_gateway_keeps_no_honest_log_behind` |
| [KS10](R2-KS10-a-payment-in-many-bundles.md) | Liars slow an archive's reviewing thread. | Fixed |
| [KS11](R2-KS11-one-address-takes-a-gateways-places.md) | Floods fill an archive's, a bank's or a gateway's queues. | Fixed for one address, and behind a proxy. **Open** for many networks, with no test. |
| [KS12](R2-KS12-barred-payments-pass-for-a-flood.md) | A suspended bank's payments pass for a flood. | Fixed |
| [KS13](R2-KS13-one-customer-delays-pay-backs.md) | One customer's wrong payments delay another's pay-back. | Fixed |
| [KS14](R2-KS14-dripping-archive-holds-up-an-audit.md) | A lying or dripping archive holds up evidence or an audit. | Fixed for an audit. For evidence, 503 is the true answer. |

## Lateness

| | What happened | Verdict |
|---|---|---|
| [KT1](R2-KT1-many-splits-at-once.md) | Thousands of splits took 156 s to end. | Three causes are removed. **Open** until it has run at full size: `promises` of `bench/machines.py` |
| KT2 | With 29 out at full size, payments took 2 s. | **Open:** `whole-scheme` there |
| KT3 | With 150 gateways, p99 was 639 ms. | **Open:** `wallets` there |
| KT4 | The present code has never met the peak. Without IFMA it carried 90,000 of 120,000 a second, with a p99 of 80 s. | **Open:** `whole-scheme` there |
| KT5 | At full size, stand-alone wallets were late for 9 s after an outage. | **Open:** `wallets-rebound` there |
| [KT6](R2-KT6-late-just-after-an-outage.md) | New payments are late just after an outage. | **Open:** `overload/stand-alone-rebound` |
| [KT7](R2-KT7-lone-payment-behind-a-queue.md) | Behind a queue, a lone payment whose gateway hangs takes 1.6 s. | **Open:** `a_lone_payment_whose_gateway_hangs_behind_a_queue…` |
| [KT8](R2-KT8-reviews-stall-a-reader.md) | A reader took up to 1.6 s. | **Open:** `a_dispute_costs_no_look_at_the_rest_of_its_run` |
| KT9 | On starved cores, a hiding delivery node costs seconds. | **Open.** Its benchmark was not run again. `local/delivery` passed three times. |
| KT10 | A credit took 1.15 s. | Not reproduced: `local/clocks-and-cuts` passed three times in a row. |
| KT11 | Payments among liars were recorded at 1.4 s. | **Open:** `local/splits-and-liars` passed three runs of six. |
| KT12 | A million expired payments end too slowly. | **Open:** `tallyline-lab overdue --stampers 1` |
| [KT13](R2-KT13-small-gateways-leave-room-unused.md) | A backlog got 89% of the spare capacity. | Fixed |
| [KT14](R2-KT14-stuttering-validators.md) | Among stuttering validators p99 is 355 ms. | **Open:** `stuttering_machines_keep_the_usual_delay_with_other_luck_too` |
| [KT15](R2-KT15-suddenly-slow-quorum.md) | A quorum that is suddenly slow makes payments miss their second. | Fixed for a light load. **Open** for a heavy one: `nor_does_it_before_its_first_answer` |
| [KT16](R2-KT16-lone-wallet-stays-with-a-slow-gateway.md) | A wallet does not leave a slow gateway. | Fixed for a wallet that stays open. |
| KT17 | If both its delivery nodes hide a payment, a till hears a minute late. | **Open:** `till-waits-a-minute-while-both-delivery-nodes-hide` |
| [KT18](R2-KT18-liars-break-up-lots.md) | After a fork, a backlog's deaths end one by one. | Fixed |
| [KT19](R2-KT19-long-refill-of-a-validator.md) | A validator that lost one disk signs nothing for minutes. | It breaks no promise. |
| KT20 | `pay` is late while a backlog drains. | **Open:** `heavy/long-outage` |
| [KT21](R2-KT21-third-archive-is-asked-late.md) | With the gateways and two archives frozen, SDK payments took 4.8 s. | Fixed |
| [KT22](R2-KT22-payer-at-its-limit-of-holes.md) | A payer at its limit of holes can miss its second. | **Open:** `a_validator_that_has_missed_many…` |
| KT23 | Liars that hold back bodies or hide votes slow a reader. | **Open:** `liars_do_not_keep_a_reader_behind…`. Hidden votes have no test. |

KF1 to KF22 are [tests that had been eased](../testing/eased-tests.md). KP1 to KP13 break no promise.
