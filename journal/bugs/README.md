# Bugs

There is one entry for each bug, or for each part of one that had a cause of its own. A fixed bug's entry may end with what the fix leaves.
The scripts that they name are gone, and [a table](../testing/reproductions-retired.md) gives the test that has taken the place of each.

## Confirmed data was lost

| | Bug | Status |
|---|---|---|
| L1 | [The slim witness lost confirmed payments](L1-slim-witness.md) | fixed |
| L2 | [A resynced validator or witness was ready before it had its log](L2-ready-before-whole.md) | fixed |
| L3 | [A wiped witness never got older entries once its validator pruned](L3-resync-never-finishes.md) | fixed |
| L4 | [After one hole, replacing an archive's disk lost all later history](L4-refill-stops-at-a-hole.md) | fixed |
| L5 | [An archive never looked for rot](L5-unnoticed-rot.md) | fixed |
| L6 | [Replacing archives' disks in turn lost receipts that both had acknowledged](L6-receipts-not-refilled.md) | fixed |
| L7 | [An archive refused for ever a good receipt whose body was lost](L7-archive-refuses-receipt.md) | fixed |
| L7 | [A final payment whose body was lost was never audited or settled](L7-lost-body-never-settled.md) | fixed |
| L8 | [One hole in the history ended settlement and auditing for good](L8-hole-ends-settlement.md) | fixed |
| L9 | [After 8,192 lost payments an honest validator's log was never read again](L9-lost-payments-end-a-log.md) | fixed |
| L10 | [The SDK believed a damaged journal](L10-sdk-journal-damage.md) | fixed |
| L11 | [An SDK journal never opened again past 512 MiB](L11-sdk-journal-too-long.md) | fixed |
| L12 | [`member init`, run again, replaced keys that had been moved away](L12-init-replaces-moved-keys.md) | fixed |
| L13 | [By default a bank's mirror was on its data's disk](L13-mirror-on-the-same-disk.md) | fixed |
| L14 | [A bank refuses a journal that is whole between its two copies](L14-journal-whole-between-its-copies.md) | fixed |
| L15 | [New folders' names were not synced](L15-new-folders-not-synced.md) | fixed |

## Money was made, paid twice or stranded

| | Bug | Status |
|---|---|---|
| M1 | [A bank that is restored as documented pays its shops' final sales back](M1-restored-bank-pays-back.md) | fixed |
| M2 | [A bank both credits a payment and pays it back](M2-credited-and-paid-back.md) | fixed |
| M3 | [A bank that was merely moved serves nobody while one archive is down, and strands a payment](M3-moved-bank-serves-nobody.md) | fixed |
| M4 | [A declared restore paid a bill twice](M4-restore-pays-twice.md) | fixed |
| M5 | [A wallet on a snapshot paid a bill twice](M5-snapshot-pays-twice.md) | fixed |
| M6 | [A payment in flight at a restore was confirmed beside the new one](M6-in-flight-at-restore.md) | fixed |
| M7 | [A request was paid by money that had gone back, or was for something else](M7-request-paid-by-other-money.md) | fixed |
| M8 | [A restored till changed outcomes, and paid back a sale](M8-restored-till-changes-outcome.md) | fixed |
| M9 | [A payment that was saved in time expired, and was paid back](M9-saved-in-time-but-expired.md) | fixed |
| M10 | [A pay-back was dropped for good](M10-pay-back-dropped.md) | fixed |
| M11 | [One archive's false "contested" stranded a payment](M11-false-contested.md) | fixed |
| M12 | [A suspended bank went on paying under a second index](M12-suspended-bank-second-index.md) | fixed |
| M13 | [After a lost journal the SDK lost money, and showed money that was spent](M13-sdk-lost-journal.md) | fixed |
| M14 | [A cancel that won without a quorum was counted twice](M14-cancel-counted-twice.md) | fixed |
| M15 | [A wrong date locked the money and the bill until that date](M15-wrong-date.md) | fixed |
| M16 | [The SDK's `cancel` showed an archive the unsent payment](M16-cancel-shows-payment.md) | fixed |
| M17 | [An honest payer's split vote strands that amount](M17-split-vote.md) | fixed |

## Wrong answers

| | Bug | Status |
|---|---|---|
| A1 | [A restarted archive took back "confirmed"](A1-archive-takes-back-confirmed.md) | fixed |
| A2 | [An archive said "confirmed" before the votes were on its disk](A2-verdict-before-sync.md) | fixed |
| A3 | [A reader listed a confirmed payment as pending again, and widened its range](A3-reader-forgets.md) | fixed |
| A4 | [A restarted reader skipped what validators had pruned, though archives had it](A4-start-is-moved.md) | fixed |
| A5 | [A late reader confirmed a payment below a past-perfect time that it had reported](A5-late-reader.md) | fixed |
| A6 | [`audit` and `settle` disagreed with readers about the same logs](A6-audit-counts-other-votes.md) | fixed |
| A7 | [A witness's slow clock made a validator hide an outage](A7-witness-clock-hides-outage.md) | fixed |
| A8 | [A stranger's payment and one flipped bit made an honest validator sign a fork](A8-forged-record.md) | fixed |
| A9 | [The explorer showed refused payments as stamped, and incomplete figures as whole](A9-explorer-overstates.md) | fixed |
| A10 | [The checkout example showed a paid sale as expired](A10-checkout-shows-expired.md) | fixed |
| A11 | [`status` said that wallets could not pay while they could](A11-status-says-cannot-pay.md) | fixed |

## The one second was missed

| | Bug | Status |
|---|---|---|
| Z1 | [An idle network collapsed once the quorum took over 350 ms](Z1-slow-quorum.md) | fixed |
| Z2 | [New payments took 6 s after an outage](Z2-new-payments-after-an-outage.md) | partly fixed |
| Z3 | [Lying validators stalled every gateway with large frames](Z3-garbage-from-validators.md) | fixed |
| Z4 | [One lying gateway held payments for 10 s](Z4-splitting-gateway.md) | fixed |
| Z5 | [Two hung gateways cost the second, and with none a wallet waited](Z5-hung-gateways.md) | fixed |
| Z6 | [Stand-alone wallets take seconds after an outage](Z6-stand-alone-rebound.md) | partly fixed |
| Z7 | [A courier's backlog waited with room to spare](Z7-courier-backlog.md) | fixed |
| Z8 | [With f liars hiding votes, readers take 2.2 s](Z8-hidden-votes.md) | fixed |
| Z9 | [Eight simulated fault tests miss their limits](Z9-simulated-misses.md) | fixed |

## One party stopped or exhausted the others

| | Bug | Status |
|---|---|---|
| H1 | [One customer stalled every reader, archive and bank with bundles of its own for each validator](H1-lone-bundles.md) | fixed |
| H2 | [One archive that was down filled every validator's disk, and a full validator never started again](H2-archive-fills-validators.md) | fixed |
| H3 | [One liar wedged a bank's feed for good, with padded records](H3-fat-records.md) | fixed |
| H4 | [One liar stalled or filled every archive, with repeated stamps or copies](H4-repeated-stamps-and-copies.md) | fixed |
| H5 | [One member's public part could hold a whole quorum, and hide that](H5-one-part-many-validators.md) | fixed |
| H6 | [Liars' forgeries stopped an account's restores and refunds](H6-padded-history.md) | fixed |
| H7 | [One liar took gigabytes of every reader's and archive's memory](H7-liar-takes-memory.md) | fixed |
| H8 | [One lying archive takes gigabytes of a bank's memory](H8-lying-archive-floods-a-bank.md) | fixed |
| H9 | [One address delayed all credits, or took an archive's memory or threads](H9-feed-flood.md) | fixed |
| H10 | [One slow liar or archive hung `audit` and `settle`](H10-slow-source-hangs-settlement.md) | fixed |
| H11 | [One liar made audits from every archive fail for good](H11-liar-spoils-archive-audits.md) | fixed |
| H12 | [One archive that was down stopped a whole till](H12-one-archive-stops-a-till.md) | fixed |
| H12 | [One archive that was down or lied stopped refunds, restores and the SDK's payments](H12-one-archive-stops-a-wallet.md) | fixed |
| H13 | [Output that could not be written aborted nodes and commands](H13-unwritable-output-aborts.md) | fixed |
| H14 | [Anyone could write into the permanent log, from a bank that does not exist](H14-unknown-bank-in-the-log.md) | fixed |
| H15 | [One bank halted a validator for good, with a checkpoint too large for its witness](H15-oversized-checkpoint.md) | fixed |
| H16 | [After a corrected clock leap a validator never pruned](H16-clock-leap-stops-pruning.md) | fixed |
| H17 | [Liars or one archive held a reader back by tens of seconds](H17-reader-held-back.md) | fixed |
| H18 | [One liar bloated the books, and made audits quadratic](H18-liar-bloats-the-books.md) | fixed |
| H19 | [Another bank keeps a payer from being paid back](H19-pay-backs-starved.md) | fixed |
| H19 | [An archive's repeats filled a till's disk](H19-repeats-fill-a-till.md) | fixed |
| H19 | [Replayed payments fill a gateway's memory](H19-replays-fill-a-gateway.md) | fixed |
| H20 | [One /24 keeps all strangers from the validators](H20-one-prefix-takes-every-seat.md) | fixed |
| H21 | [The SDK's lock blocked for ever, or admitted two processes](H21-sdk-journal-lock.md) | fixed |
| H22 | [A config error printed a whole secret](H22-secret-in-config-error.md) | fixed |

## Found since

| | Bug | Status |
|---|---|---|
|  | [A signed draft can be left on one disk, and a rival signed when that is lost](N-amendment-draft-on-one-disk.md) | fixed |
|  | [Four faults of the folder of amendments went unnoticed](N-amendment-folder-faults.md) | fixed |
|  | [A paused `amendment sign` keeps its validator from starting](N-amendment-paused-signer.md) | fixed |
|  | [Signing again after a lost record can forget a draft](N-amendment-signing-again.md) | fixed |
|  | [A witness that cannot read its drafts keeps its validator from starting](N-amendment-unreadable-drafts.md) | fixed |
|  | [Rival drafts on the two disks keep a witness from being ready, or let both be signed](N-amendments-rival-drafts-on-two-disks.md) | fixed |
|  | [A witness is ready while an amendment is on one disk](N-amendments-witness-ready-with-one-copy.md) | fixed |
|  | [After a lost disk, an archive called a dead payment unknown](N-archive-dead-becomes-unknown.md) | fixed |
|  | [Replacing the archives' disks in turn lost the evidence against a liar](N-archive-evidence-not-refilled.md) | fixed |
|  | [An archive that started on a fast clock stayed unready after the clock was corrected](N-archive-fast-clock.md) | fixed |
|  | [A liar's forged copies of one payment slow an archive's writer](N-archive-forged-copies-stall-the-writer.md) | fixed |
|  | [A liar's votes for future seals fill an archive's journal](N-archive-future-votes.md) | fixed |
|  | [A history that was paged across an archive's refill lacked payments, or doubled them](N-archive-history-pages-across-refill.md) | fixed |
|  | [An archive whose disk hung stayed ready, and its gauges stood still](N-archive-hung-disk-raises-no-alert.md) | fixed |
|  | [An archive believed an index that was built from another journal](N-archive-index-of-another-journal.md) | fixed |
|  | [An archive believed an index of another layout](N-archive-index-without-a-version.md) | fixed |
|  | [An archive took a log whose clock had once leapt forward for level, and took answers back](N-archive-leapt-log-is-level-too-early.md) | fixed |
|  | [An archive let validators prune what it knew to be damaged](N-archive-lets-damage-be-pruned.md) | fixed |
|  | [One lying archive made an honest one skip history that validators still had](N-archive-lying-archive-makes-a-hole.md) | fixed |
|  | [An archive on an old disk and a slow clock denied a payment that it had confirmed](N-archive-old-disk-on-a-slow-clock.md) | fixed |
|  | [N. A restarted archive believed pages whose sync had failed](N-archive-page-cache.md) | fixed |
|  | [A refilled archive ended its feed of exceptions without deaths that it had reported](N-archive-refill-reports-deaths-late.md) | fixed |
|  | [A refilling archive answered with an empty log, no evidence and no amendments](N-archive-refilling-answers-less.md) | fixed |
|  | [Damage in the last record of a stopped log stopped an archive at every start](N-archive-rot-in-a-stopped-log.md) | fixed |
|  | [Rot in an open bundle stopped an archive at every start](N-archive-rot-in-an-open-bundle.md) | fixed |
|  | [A salvage waited for a validator that was back](N-archive-salvage-awaits-a-validator-that-is-back.md) | fixed |
|  | [A salvage gave up a record that its validator still had](N-archive-salvage-skips-an-absent-validator.md) | fixed |
|  | [A search by reference refused its own second page](N-archive-search-has-no-second-page.md) | fixed |
|  | [A search left out a confirmed payment that had once been contested](N-archive-search-omits-a-confirmed-payment.md) | fixed |
|  | [An archive ignored SIGTERM while it rebuilt its index or salvaged a journal](N-archive-sigterm-while-rebuilding.md) | fixed |
|  | [A refill skipped whole records whose bundle was at a validator that was only away](N-archive-skip-of-a-bundle-that-is-away.md) | fixed |
|  | [A salvage never skipped damage that the serving archives shared](N-archive-skip-one-at-a-time.md) | fixed |
|  | [After skipping lost history, archives never read the log of a validator that was away](N-archive-skip-with-a-validator-away.md) | fixed |
|  | [An archive stopped for a full disk after there was room again](N-archive-stops-after-there-is-room.md) | fixed |
|  | [A liar's first record keeps its log out of audits, and out of nothing else](N-audit-first-record-names-a-predecessor.md) | fixed |
|  | [An audit gave up on an archive that hung up once](N-audit-gives-up-on-a-busy-archive.md) | fixed |
|  | [An audit on a narrow line dropped the bodies that it had fetched](N-audit-narrow-line.md) | fixed |
|  | [An audit of a folder with no statements passed](N-audit-of-no-statements.md) | fixed |
|  | [`settle` deleted other files in its `index` folder](N-audit-settle-deletes-other-files.md) | fixed |
|  | [An audit fails although its sources together have every record](N-audit-sources-not-joined.md) | fixed |
|  | [A bank believed books that were built from another journal](N-bank-books-of-another-journal.md) | fixed |
|  | [A busy bank never ended a round of its scrub](N-bank-busy-scrub-never-ends.md) | fixed |
|  | [A bank with an old file damaged in both copies did not start once either disk was replaced](N-bank-damaged-file-stops-a-new-disk.md) | fixed |
|  | [A payment could be both made good by a deposit and paid back](N-bank-deposit-beside-a-marker.md) | fixed |
|  | [A bank showed a payment as held after it had been made good](N-bank-held-after-a-deposit.md) | fixed |
|  | [A restored bank refused to repeat a deposit near 2⁶³](N-bank-large-deposit-after-a-restore.md) | fixed |
|  | [A starting bank signs limits that are too low, and does not say so](N-bank-limit-too-low-without-a-horizon.md) | fixed |
|  | [A running bank whose mirror lost two files got only one back](N-bank-mirror-loses-two-files.md) | fixed |
|  | [A running bank refilled an unmounted mirror on its data's disk](N-bank-mirror-unmounted-while-running.md) | fixed |
|  | [After lost history, rebuilt books owed old pay-backs for ever, and those shut out new ones](N-bank-old-pay-backs-after-a-hole.md) | fixed |
|  | [A bank did not start once its oldest file was gone from both copies](N-bank-oldest-file-gone.md) | fixed |
|  | [A restored bank repeats for ever a pay-back whose receipt is lost](N-bank-pay-back-outlives-its-receipt.md) | gone with [markers](../banks/treasury.md) |
|  | [A stranger's flood kept wallets' votes from their bank](N-bank-releases-flood.md) | fixed |
|  | [A bank's repair of its journal as it started raised no alert](N-bank-repair-at-start-not-counted.md) | fixed |
|  | [A bank that restarted while every archive was down gave no allowance](N-bank-restarts-with-no-archive.md) | fixed |
|  | [An abandoned draft kept an added bank from starting](N-bank-second-index.md) | fixed |
|  | [An audit lacked an honest payment whose receipt was handed in](N-check-audit-lacks-handed-in.md) | fixed |
|  | [With every gateway down, only Rust wallets can pay](N-check-clients-need-a-gateway.md) | fixed |
|  | [A device that was behind could not keep a short deadline](N-clients-short-deadline.md) | fixed |
|  | [Reading a wallet's history could stop it for good](N-clients-history-deadlock.md) | fixed |
|  | [A forker's later votes keep a payment from the validators that missed it](N-check-forkers-votes-stop-resending.md) | fixed |
|  | [A lost payment that had been deposited was credited again when its receipt came back](N-check-lost-history-makes-money.md) | fixed |
|  | [A final payment with lost votes and one vote left is never settled](N-check-lost-votes-with-one-left.md) | fixed |
|  | [A paid request is undecided after a backup, though nobody lies](N-check-paid-becomes-undecided.md) | fixed |
|  | [`pay` exits after the second while an archive hangs](N-check-pay-exits-late.md) | fixed |
|  | [With skewed clocks a request never ends](N-check-request-never-ends.md) | fixed |
|  | [`pay --reference ""` pays again on every run](N-cli-empty-reference.md) | fixed |
|  | [A node that is stopped during a handshake aborts](N-cli-exit-aborts-a-handshake.md) | fixed |
|  | [`status` called a replaced bank ready, and `member check` misjudged two files](N-cli-status-and-check-misjudge.md) | fixed |
|  | [Wallets dropped the bank's horizon, and showed too low a balance as final](N-clients-balance-ignores-horizon.md) | fixed |
|  | [Three clients mishandled an archive's new refusals](N-clients-new-refusals.md) | fixed |
|  | [A long audit failed, because it asked an archive for its heads only once](N-core-audit-asks-for-heads-once.md) | fixed |
|  | [A gateway stayed ready while its validators were paused](N-core-gateway-ready-with-silent-validators.md) | fixed |
|  | [A gateway answered `no_quorum` for a payment that the archives had confirmed](N-core-no-quorum-for-a-confirmed-payment.md) | fixed |
|  | [A liar that won a scout chose where the next copies went](N-courier-liar-wins-a-scout.md) | fixed |
|  | [The explorer listed cancels as money received and paid](N-explorer-counts-cancels.md) | fixed |
|  | [A crowd that sends the same payments stalls a gateway](N-gateway-crowd-stalls-it.md) | fixed |
|  | [Two gateways that are cut off from the validators cost a payment up to 9 s](N-gateway-cut-off-holds-payments.md) | fixed |
|  | [An idle gateway could stay unready for good](N-gateway-idle-stays-unready.md) | fixed |
|  | [A forger who has a payment can have every gateway shed it](N-gateway-liar-holds-a-payment.md) | fixed |
|  | [A gateway refuses a confirmed payment for good while the archives are slow](N-gateway-overlaps-is-final.md) | fixed |
|  | [A starved program lost its first handshake](N-link-first-handshake-seeds-randomness.md) | fixed |
|  | [`amendment sign` failed while the witness's disk was slow](N-link-handshake-waits-for-a-disk.md) | fixed |
|  | [After lost packets, a validator stayed out for up to 2 s](N-link-mended-line-stays-silent.md) | fixed |
|  | [A bank refuses to start, and no procedure says what to do](N-money-copies-gone-different-ways.md) | fixed |
|  | [After a skip, no earlier sale can be refunded, and tills return nothing](N-money-held-payment-never-goes-back.md) | fixed |
|  | [The procedure for a skip left customers without what the archives had lost](N-money-skip-loses-credits-and-releases.md) | fixed |
|  | [A slash at the end of a URL hid a node](N-network-slash-after-a-url.md) | fixed |
|  | [A bank did not stop on SIGTERM while it rebuilt its books](N-operator-bank-ignores-sigterm.md) | fixed |
|  | [A bank refused a backup that was taken while it ran, in words that no procedure had](N-operator-books-ahead-of-the-journal.md) | fixed |
|  | [`compose.yaml` had both copies of a bank's journal on one disk](N-operator-compose-has-one-disk.md) | fixed |
|  | [A validator that had signed an amendment did not start while its witness's disk was full](N-operator-full-witness-after-an-amendment.md) | fixed |
|  | [Without trusted certificates, `status` aborted and nodes made no HTTP calls](N-operator-no-certificates.md) | fixed |
|  | [A second `damaged-9` stopped an archive](N-operator-second-backup-stops-an-archive.md) | fixed |
|  | [`amendment sign`, run as root, left files that the validator could not use](N-operator-signing-as-root.md) | fixed |
|  | [The procedure for a skip made money when the bank started on a backup](N-operator-skip-on-a-backup.md) | fixed |
|  | [`status` and `/ready` called a bank ready that answered 503 for every account](N-operator-status-of-a-restored-bank.md) | fixed |
|  | [Liars that hold back the same bodies keep a reader behind the peak](N-reader-liars-in-turn-pace-a-backlog.md) | fixed |
|  | [After lost packets, archives did not hear a validator, and a credit took 2 s](N-reader-mended-line-delays-a-credit.md) | fixed |
|  | [A reader on a narrow line hardly got through a backlog](N-reader-narrow-line.md) | fixed |
|  | [One slow or lying source kept a reader from catching up](N-reader-one-source-paces-a-backlog.md) | fixed |
|  | [A small reader took minutes to fetch what it had to forget](N-reader-refetches-slowly.md) | fixed |
|  | [A liar could keep a gateway from using an honest validator's earlier vote](N-relay-places-never-asked-again.md) | fixed |
|  | [A hung archive delays the SDK's first payment to an added bank](N-sdk-added-bank-waits.md) | fixed |
|  | [The SDK's balance was 0 while its sweep had no votes](N-sdk-balance-beside-a-sweep.md) | fixed |
|  | [The SDK's balance left out what had just been swept](N-sdk-balance-during-a-sweep.md) | fixed |
|  | [Closing an SDK wallet rejected `pay` with an `AbortError`](N-sdk-close-gives-abort-error.md) | fixed |
|  | [The SDK answered from the journal of another network or account](N-sdk-foreign-journal.md) | fixed |
|  | [The SDK filled holes through a gateway that was down](N-sdk-holes-through-a-dead-gateway.md) | fixed |
|  | [A false signature kept a wallet from hearing of its holes](N-relay-liars-hide-holes.md) | fixed |
|  | [A payer signed again under a revoked allowance](N-payer-signs-again-under-a-revoked-allowance.md) | fixed |
|  | [A long history failed a new bill](N-wallet-long-history-fails-a-bill.md) | fixed |
|  | [An SDK bill failed at its bank's first error](N-sdk-bill-fails-with-its-bank.md) | fixed |
|  | [An SDK till that was killed while it copied its mirror skipped pay-backs](N-sdk-killed-while-copying-mirror.md) | fixed |
|  | [A `FileJournal` had a second lock behind a symbolic link](N-sdk-linked-journal.md) | fixed |
|  | [The SDK paid for a caller who had given up](N-sdk-pays-after-an-abort.md) | fixed |
|  | [A prepared payment in a backup stopped the SDK's `restore`](N-sdk-prepared-in-a-backup.md) | fixed |
|  | [A bank with no archive denies a credit that it had made](N-storage-bank-denies-a-credit.md) | fixed |
|  | [A merge that exceeds a quota is never tried again](N-storage-merge-over-quota.md) | fixed |
|  | [A file that was removed while it was open passed every scrub](N-store-removed-file-passes-for-whole.md) | fixed |
|  | [With one archive down and the other restarted, nothing went back to another bank](N-till-absent-archive-stops-pay-backs.md) | fixed |
|  | [`wallet accept` left a receipt unsent, with no warning](N-till-accept-beside-an-exiting-till.md) | fixed |
|  | [`wallet accept` said that a payment had not paid the request that it then paid](N-till-accept-denies-a-sale.md) | fixed |
|  | [N. Accepting a receipt hung for ever once the till had stopped](N-till-accept-hangs.md) | fixed |
|  | [An archive that had missed a suspension locked a shop's wallet](N-till-archive-missed-a-suspension.md) | partly fixed |
|  | [A stranger kept a request from expiring with dead payments of the right amount](N-till-dead-flood.md) | fixed |
|  | [A shop with no money ends only one request while its bank is down](N-till-empty-shop-needs-its-bank.md) | fixed |
|  | [A keep that was signed under a fast clock held its request open](N-till-keep-of-a-fast-clock.md) | fixed |
|  | [While a quorum was slow no request ended, and the shop signed keep after keep](N-till-keeps-outrun-a-slow-quorum.md) | fixed |
|  | [Late payments at a far archive kept a request open, and none went back](N-till-late-payments-hold-a-request.md) | fixed |
|  | [A till whose work had to wait kept its owner out of the wallet](N-till-locks-its-owner-out.md) | fixed |
|  | [`request --mirror` made a new mirror where a disk was not mounted](N-till-mirror-made-on-a-mount-point.md) | fixed |
|  | [A till that was given its mirror again paid nothing back, and went back to an earlier expiry](N-till-mirror-named-again.md) | fixed |
|  | [A till's mirror that was put back stayed old, and a late mirror dropped pay-backs](N-till-mirror-stays-old.md) | fixed |
|  | [A shop that has spent everything cannot sign a keep](N-till-no-unit-for-a-keep.md) | fixed |
|  | [A request that was paid in time expired, and the till paid the sale back](N-till-paid-in-time-but-expired.md) | fixed |
|  | [A refund of a part could pass for the till's pay-back](N-till-partial-refund-as-pay-back.md) | fixed |
|  | [A pay-back that the shop could not afford made each of its payments take 2.5 s](N-till-pay-backs-hold-the-wallet.md) | fixed |
|  | [A till shows as received a payment that the bank has paid back](N-till-received-though-paid-back.md) | fixed |
|  | [A stranger kept a request from expiring with payments to someone else](N-till-reference-flood.md) | fixed |
|  | [`refund` refused the refund by hand that the till advised](N-till-refund-by-hand-is-refused.md) | fixed |
|  | [A released keep of a returned payment held its request open](N-till-released-keep.md) | fixed |
|  | [A till called a payment a duplicate, and never paid it back](N-till-reopened-request-keeps-duplicate.md) | fixed |
|  | [A till paid nothing back to another bank while its archives took over a second to answer](N-till-slow-archives-stop-pay-backs.md) | fixed |
|  | [At a suspended bank, one cent from a stranger stopped a shop's wallet](N-till-suspended-shop-is-locked.md) | fixed |
|  | [A half-stamped payment from a suspended bank keeps a request open](N-till-suspension-keeps-a-request-open.md) | partly fixed |
|  | [A flood of connections could stop a validator with few descriptors](N-validator-flood-stops-it.md) | fixed |
|  | [A validator's or witness's lost oldest file passed for a pruned one](N-validator-oldest-file-passes-for-pruned.md) | fixed |
|  | [Validators pruned on the word of archives that had since lost their disks](N-validator-prunes-for-a-lost-archive.md) | fixed |
|  | [A validator with two old disks signs before a slow archive can stop it](N-validator-signs-before-a-slow-archive.md) | fixed |
|  | [A wallet whose bank is down cannot spend the units that led its batches](N-wallet-batch-holds-a-unit.md) | fixed |
|  | [Wallets forgot amendments, and the SDK asked for them at the wrong archives](N-wallet-forgets-amendments.md) | fixed |
|  | [A liar's hidden vote ended a cancel that the bank never released](N-wallet-hidden-vote-ends-a-cancel.md) | fixed |
|  | [An old wallet listed fewer payments and said nothing, and took a lost refund for a new one](N-wallet-list-hides-lost-payments.md) | fixed |
|  | [A wallet did not ask for what it lacked, and paid nothing more](N-wallet-never-catches-up.md) | fixed |
|  | [A payment that was signed under a fast clock holds up the wallet until its date](N-wallet-payment-of-a-fast-clock.md) | partly fixed |
|  | [`pay` may exit before the archives have its receipt](N-wallet-receipt-waits-for-next-use.md) | fixed |
|  | [`refund` from a restored wallet said that it lacked money which it had](N-wallet-refund-from-a-backup.md) | fixed |
|  | [`refund` handed its receipt to no archive](N-wallet-refund-keeps-its-receipt.md) | fixed |
|  | [An unfinished refund shortened a pay-back](N-wallet-refund-shortens-pay-back.md) | fixed |
|  | [A restored wallet refused a bill because of a payment that had been cancelled](N-wallet-restored-refuses-a-bill.md) | fixed |
|  | [A refund with no number was made twice when it was retried](N-wallet-retried-refund-pays-twice.md) | fixed |
|  | [Two copies that sign one bill at the same instant can pay another twice](N-wallet-same-instant.md) | fixed |
|  | [A batch was cancelled because its leader was slow](N-wallet-slow-leader-cancels-batch.md) | fixed |
|  | [A stale archive hid a later suspension from a wallet](N-wallet-stale-archive-hides-a-suspension.md) | fixed |
|  | [At a suspended bank, one attempt to pay another bank locks a wallet](N-wallet-suspension-locks-a-payer.md) | fixed |
|  | [Copying a lost file over a slow link stopped the voting](N-witness-lost-file-floods-the-link.md) | fixed |
|  | [A witness or validator was ready before it had copied a lost file again](N-witness-ready-without-a-file.md) | fixed |
|  | [A witness was ready without its validator's drafts](N-witness-ready-without-drafts.md) | fixed |
|  | [A veiled body crashed an archive; removed nodes were sent payments; commands went wrong at a new key](../testing/removals-keys-and-archives.md#faults) | fixed |

## Rows of the open bugs

These were found at `5de9e3f4` or since. Each entry says what was fixed, what that cost, and what is left. [open-bugs](../../blackbox/stories/open_bugs.py) has the tests of those that are open, wholly or in part.

| | Bug |
|---|---|
| M1 | [An upgraded bank paid back what was sent to its own customers](R2-M1-pay-backs-before-the-opening.md) |
| M2 | [A batch paid a row again once its reference was marked as text, or rounded](R2-M2-marks-of-text.md) |
| M3 | ["Not paid" is said of bills that are live or paid](R2-M3-not-paid-is-said-without-knowing.md) |
| M4 | [A daily limit below a dead payment locked the account](R2-M4-daily-limit-locks-an-account.md) |
| M5 | [A late unfreeze undid a newer freeze](R2-M5-late-unfreeze.md) |
| M6 | [An account paid its daily limit many times at midnight](R2-M6-daily-limit-at-midnight.md) |
| M7 | [A deposit ended a payment that a late validator then confirmed](R2-M7-deposit-ends-a-held-payment.md) |
| M8 | [An upgraded wallet called a confirmed payment dead](R2-M8-sums-end-a-paid-bill.md) |
| M9 | [A till took a payment that had gone back before the upgrade](R2-M9-paid-back-before-the-upgrade.md) |
| M10 | [An upgraded bank was ready with no accounts](R2-M10-opening-orders-dropped.md) |
| M11 | [A confirmed payment was in no statement with a cut-off](R2-M11-payment-in-no-cut-off-statement.md) |
| M12 | [An export whose manifest was missing was emptied](R2-M12-export-is-emptied.md) |
| M13 | [A restored bank left a deposit off its statements](R2-M13-restored-bank-changes-its-statements.md) |
| M14 | [A bank found too late that it could not upgrade](R2-M14-bank-cannot-upgrade.md) |
| M15 | [The SDK pays again when a call with no reference is repeated](R2-M15-repeat-pays-again.md) |
| M16 | [The SDK drops a reference that is a number](R2-M16-numeric-reference.md) |
| M17 | [A slow clock cancels a good payment](R2-M17-slow-clock-cancels-a-good-payment.md) |
| M18 | [A CSV file that was cut off was paid, and stray quotation marks hid rows](R2-M18-quotation-marks.md) |
| M19 | [A pain.001 paid another debtor's transfers, or tomorrow's](R2-M19-debtor-and-day.md) |
| T1 | [An old copy of a till gave up a paid sale](R2-T1-restored-till-gives-up-a-paid-sale.md) |
| T2 | [A payment was called a duplicate, and was kept](R2-T2-duplicate-after-a-refund-is-kept.md) |
| T3 | [A till called both payments of a sale duplicates](R2-T3-both-payments-are-duplicates.md) |
| T4 | [Only one till knew that a sale was given up](R2-T4-giving-up-is-local.md) |
| T5 | [A refunded sale showed nothing returned](R2-T5-nothing-returned.md) |
| T6 | [A paid sale reopened after its orders were lost](R2-T6-paid-sale-reopens.md) |
| T7 | [After a new key, a paid sale expired or never ended](R2-T7-new-key-and-secrets.md) |
| T8 | [An expired sale became paid](R2-T8-expired-becomes-paid.md) |
| T9 | [Sales were acknowledged into a folder that was removed](R2-T9-moved-orders.md) |
| T10 | [A `FileJournal` acknowledges into a file that was removed or renamed over](R2-T10-removed-journal.md) |
| T10 | [The SDK kept a payment that it had called a duplicate](R2-T10-sdk-duplicate-is-kept.md) |
| T10 | [After a new key, the SDK's till forgot its sales](R2-T10-sdk-new-key.md) |
| T11 | [A phone with a fast clock paid before the request's lifetime](R2-T11-fast-phone.md) |
| A1 | [A stranger's audit gave a false past-perfect time](R2-A1-public-past-perfect-is-false.md) |
| A2 | [An audit and a settlement believed a lagging archive](R2-A2-lagging-archive-is-believed.md) |
| A3 | [A validator claimed time that it did not see](R2-A3-undeclared-silences.md) |
| A4 | [A cut-off archive stayed ready, gave old answers and took voided passes](R2-A4-cut-off-archive-stays-ready.md) |
| A5 | [A bank that was behind gave old answers as the truth](R2-A5-bank-behind.md) |
| A6 | [A balance counts cancelled money twice](R2-A6-balance-counts-cancelled-money-twice.md) |
| A7 | [Lists and a shop's report leave out payments, and say nothing](R2-A7-lists-leave-out-payments.md) |
| A8 | [A resumed reader never confirmed a payment](R2-A8-resumed-follow-loses-a-payment.md) |
| A9 | [A corrected bill is refused for a false reason](R2-A9-corrected-bill-is-refused.md) |
| A10 | [A pay-back was journaled as a payment](R2-A10-pay-back-after-a-new-key.md) |
| A11 | [Two webhook senders posted events twice, and a large page stuck](R2-A11-H15-webhooks.md) |
| A12 | [A statement's time was misread](R2-A12-statement-time.md) |
| A13 | [A lookup said `pending` for good of an expired payment](R2-A13-lookup-never-ends-an-expired-payment.md) |
| A13 | [`status` passed while no wallet could pay](R2-A13-status-under-a-replaced-key.md) |
| C1 | [A wallet from a backup paid a respelled row again](R2-C1-restored-wallet-pays-a-respelled-row.md) |
| C2 | [A cut-off cell was paid if a space came before its quotation mark](R2-C2-cut-off-cell-after-a-space.md) |
| C4 | [A row's currency and day were ignored](R2-C4-currency-and-date-columns.md) |
| C5 | [A reference was paid again once its accents were garbled](R2-C5-garbled-references.md) |
| C6 | [A debtor that could not be read passed for an unknown one](R2-C6-unreadable-debtor.md) |
| C9 | [A postcode was taken for a hidden row](R2-C9-postcode-taken-for-a-row.md) |
| C14 | [Thousands were read as three decimals](R2-C14-thousands-as-three-decimals.md) |
| C17 | [A mistyped time zone passed for UTC](R2-C17-mistyped-time-zone.md) |
| U1 | [A bank that was upgraded from a backup forgot what an account had paid](R2-U1-backup-forgets-what-was-paid.md) |
| U2 | [A bank that lost its disks during the upgrade was ready with no accounts](R2-U2-lost-disks-upgrade-to-nothing.md) |
| U4 | [A restored till misjudged requests of format 1](R2-U4-restored-till-and-format-1.md) |
| U5 | [The old programs wrote into an upgraded till and archive](R2-U5-old-programs-in-upgraded-folders.md) |
| U6 | [An old backup that was copied over an upgraded wallet could not be migrated](R2-U6-old-backup-over-a-wallet.md) |
| S1 | [A retired key halted its validator at every start](R2-S1-retired-key-halts-a-validator.md) |
| S2 | [One stale archive made every delivery node take a voided pass](R2-S2-delivery-node-overrules-a-revocation.md) |
| S3 | [A removed auditor's stream went on for up to 30 s](R2-S3-removed-auditor-keeps-its-stream.md) |
| S4 | [A starting validator kept its retired key, or exited for good](R2-S4-validator-starts-before-its-new-key-is-known.md) |
| S6 | [A reader took a new key for a forgery, and shunned every archive](R2-S6-reader-shuns-archives.md) |
| S7 | [`member init` after a new key broke the member](R2-S7-init-after-a-new-key.md) |
| S8 | [An abandoned draft locked a bank out](R2-S8-abandoned-draft-locks-a-bank-out.md) |
| S9 | [A stream that was not read outlived its voided pass](R2-S9-unread-stream-outlives-its-pass.md) |
| S11 | [One address took all of a gateway's places for batches](R2-S11-one-address-takes-every-batch-place.md) |
| V1 | [A starting validator waited for good for archives that had been removed](R2-V1-validator-waits-for-removed-archives.md) |
| V2 | [A till stopped showing payments after a validator's new key](R2-V2-till-remembers-an-unknown-key.md) |
| V3 | [A bank with a new key and an empty disk exited for good](R2-V3-rekeyed-bank-gives-up.md) |
| H3 | [A validator with a wrong clock said that it was ready, and refused every payment](R2-H3-wrong-clock-says-ready.md) |
| H4 | [A barred pay-back blocked withdrawals](R2-H4-barred-pay-back.md) |
| H5 | [A restored wallet paid nothing while one validator had not upgraded](R2-H5-wallet-awaits-a-late-validator.md) |
| H6 | [A request never ended after history was lost](R2-H6-request-never-ends.md) |
| H7 | [Withdrawals used up a bank's quota for good](R2-H7-revoking-cancels-use-up-the-quota.md) |
| H11 | [A reader's memory grew behind a slow consumer](R2-H11-follow-memory-grows.md) |
| H14 | [`BankOperator` gave up at a bank's restart](R2-H14-sdk-bank-order.md) |
| H14 | [A till with a slow clock reported nothing without archives](R2-H14-sdk-slow-till.md) |
| KC1 | [An account at its limit of holes cannot finish a cancel](R2-KC1-cancel-never-hears-of-holes.md) |
| KC4 | [A device that pays without a pause shuts out a slower one](R2-KC4-quick-device-shuts-out-a-slow-one.md) |
| KC20 | [An audit gave up although its sources had everything](R2-KC20-audit-gives-up.md) |
| KL8 | [A shop that loses every copy of its request secret does not recognise its sales](R2-KL8-lost-request-secret.md) |
| KL9 | [A till's open requests were on one disk](R2-KL9-requests-on-one-disk.md) |
| KL16 | [A journal's folder could stop saying whose it was](R2-KL16-whose-journal.md) |
| KS5 | [A settlement believed a forged index](R2-KS5-forged-index-is-believed.md) |
| KW1 | [A reader never reported the end of a payment that it had forgotten](R2-KW1-forgotten-payment-never-ends.md) |
| KW2 | [A forgotten payment's range began below an earlier past-perfect time](R2-KW2-forgotten-range-below-past-perfect.md) |
| KW3 | [Two tills named different payments of one sale](R2-KW3-tills-name-different-payments.md) |
| KW4 | [After a skip, a payment that may be final was in no list, with no horizon](R2-KW4-payment-in-doubt-has-no-horizon.md) |
| KW5 | [An old copy shows an old balance and a short list](R2-KW5-old-balance-with-no-warning.md) |
| KW6 | [An old copy said `open`, and not that it was behind](R2-KW6-old-copy-says-open.md) |
| KW7 | [A removed archive said that it was ready](R2-KW7-removed-archive-says-ready.md) |
| KW10 | [The SDK's balance is a bare number while the bank is behind](R2-KW10-sdk-balance-hides-a-horizon.md) |
| KW11 | [An archive on an old disk gave an old network file and old amendments](R2-KW11-old-amendments-without-a-warning.md) |
| KW12 | [A refilled archive leaves out an unconfirmed payment (still open)](R2-KW12-unconfirmed-payment-in-an-unheard-log.md) |
| KW13 | [An audit listed as pending a payment that had a receipt](R2-KW13-audit-lacks-a-final-payment.md) |
| KW18 | [The SDK's `closed` names no payment, and an aborted `pay` sends a prepared one](R2-KW18-closed-names-no-payment.md) |
|  | [A bank that was upgraded from a backup held nothing back](R2-backup-holds-nothing-back.md) |
|  | [The checkout example missed a refund from another device](R2-checkout-misses-a-refund.md) |
|  | [Closing a network stalled its readers](R2-closing-a-network-stalls-readers.md) |
|  | [A deposit could stand for a payment of another amount](R2-deposit-for-a-payment-with-another-amount.md) |
|  | [An event that had waited hid a refund](R2-event-hides-a-refund.md) |
|  | [An SDK program that exited on its receipt could not pay an equal bill](R2-exit-on-a-receipt.md) |
|  | [The explorer believed an edited statement](R2-explorer-believes-an-edited-statement.md) |
|  | [An SDK wallet with a fast clock paid a repeat again](R2-fast-clock-forgets-a-payment.md) |
|  | [A caller's hang-up made a restored bank abort at every statement](R2-hang-up-moves-a-line-twice.md) |
|  | [Archives that lag by under 10 s let a paid bill be called unpaid](R2-lagging-archives-unpaid.md) |
|  | [A late vote took a payment out of its cut-off](R2-late-vote-changes-a-cut-off.md) |
|  | [A server with `max_connections = 0` started](R2-lead-no-connections.md) |
|  | [Reports left semicolons unquoted](R2-lead-unquoted-semicolons.md) |
|  | [A deposit counted twice under a name that looked the same](R2-look-alike-names.md) |
|  | [A bank with a new key credited what it had paid back](R2-new-key-undoes-pay-backs.md) |
|  | [A till with only the new key said to deliver a sale that was given up](R2-new-lane-delivers-a-given-up-sale.md) |
|  | [No sale is given up while the bank is down](R2-no-sale-is-given-up-while-the-bank-is-down.md) |
|  | [One stale archive made a resumed reader lose a payment](R2-one-archive-answers-a-sweep.md) |
|  | [A sale that 5de9e3f4 called paid is now expired](R2-paid-sale-expires-when-this-release-is-installed.md) |
|  | [A refund with the number 0 unpaid a sale](R2-refund-number-0-unpays-a-sale.md) |
|  | [A refunded sale opened again at a second payment](R2-refunded-sale-opens-again.md) |
|  | [After a refused start, a backup could not be upgraded](R2-refused-bank-and-its-backup.md) |
|  | [A refused batch said that nothing was paid of wages that were final](R2-refused-batch-says-nothing-was-paid.md) |
|  | [A repeat with no reference was `not_signed` after the upgrade](R2-repeat-after-the-upgrade-not-signed.md) |
|  | [A sale was listed as paid to an account that was never opened](R2-sale-listed-as-never-opened.md) |
|  | [A salvage dropped what a new key had signed](R2-salvage-drops-what-a-new-key-signed.md) |
|  | [A salvage let the old archive in again](R2-salvage-lets-the-old-archive-in.md) |
|  | [A damaged index silenced the SDK's till](R2-sdk-damaged-index.md) |
|  | [An SDK outcome showed nothing returned after a quick refund](R2-sdk-quick-refund.md) |
|  | [The SDK's README shipped a refunded sale](R2-sdk-readme-ships-a-refunded-sale.md) |
|  | [A second payment undoes a partial refund](R2-second-payment-undoes-a-partial-refund.md) |
|  | [After a skip, an account with a daily limit could not pay](R2-skip-locks-a-daily-limit.md) |
|  | [A slow till believes archives that lag](R2-slow-till-believes-archives-that-lag.md) |
|  | [A deposit under a payment's id made a restored bank refuse its statements](R2-stand-in-deposit-voids-statements.md) |
|  | [Statements that were asked for together got 503](R2-statements-at-once-are-refused.md) |
|  | [A stuck order set the bank's calendar back](R2-stuck-order-sets-the-calendar-back.md) |
|  | [A till that learned a secret late paid nothing back](R2-till-learns-a-secret-late.md) |
|  | [Two SDK bills with no reference shared one payment](R2-two-bills-share-one-payment.md) |
|  | [The SDK called a bill unpaid on an old answer](R2-unpaid-on-an-old-answer.md) |
|  | [After a skip of lost history, no wallet got a checked answer again](R2-wallets-in-doubt-after-a-skip.md) |
|  | [An ordinary withdrawal freed what was overdrawn](R2-withdrawal-frees-what-was-overdrawn.md) |
| H1 | [A gateway that could not help stopped all payments (H1 and KC21)](R2-H1-cut-off-gateway-stops-payments.md) |
| H10 | [H10 and KT17. A till heard a minute late](R2-H10-one-delivery-node-is-left.md) |
| H12 | [After an outage, live payments died behind expired ones (H12 and KC2)](R2-H12-live-payments-die-behind-expired-ones.md) |
| H2 | [A payment died though the quorum was back before its deadline](R2-H2-payment-sleeps-past-its-deadline.md) |
| H8 | [One zeroed sector kept a witness down](R2-H8-damaged-end-of-a-log.md) |
| H9 | [A split vote waited a second for each absent archive](R2-H9-split-vote-waits-for-absent-archives.md) |
| KC10 | [A wallet that cannot learn its past signs nothing, or says `unknown`](R2-KC10-what-a-wallet-cannot-know.md) |
| KC12 | [A bank that had crashed could not start without an archive](R2-KC12-crashed-bank-needs-an-archive.md) |
| KC13, KS6 | [Two limits that no rule can remove](R2-KC13-KS6-no-fix-is-possible.md) |
| KC16 | [An archive exited for damage that it could have got over](R2-KC16-archive-exits-for-a-damaged-entry.md) |
| KC17 | [A sector that could not be read stopped an archive's salvage](R2-KC17-unreadable-sector-stops-a-salvage.md) |
| KC18 | [Damaged books kept a bank down](R2-KC18-damaged-books-stop-a-bank.md) |
| KC18 | [KC18. Damaged takings stopped a till until someone moved them](R2-KC18-damaged-takings-stop-a-till.md) |
| KC19 | [A node that gets no descriptor for 10 s stops](R2-KC19-no-descriptor.md) |
| KC22 | [A gateway's memory grew for many minutes under a steady load](R2-KC22-gateway-memory-grows.md) |
| KC23 | [Banks and archives were still growing when a run ended](R2-KC23-banks-and-archives-memory.md) |
| KC3 | [Nodes died, and nothing was kept to say why (KC3 and KC15, open)](R2-KC3-deaths-that-nobody-explained.md) |
| KC7 | [Just after its bank's old key had ended, a wallet needed an archive to pay](R2-KC7-ended-key-needs-an-archive.md) |
| KC8 | [A bill failed for good with `pass_needed` while its account was being changed](R2-KC8-second-pass-is-refused.md) |
| KL10 | [A replaced key could pay while a bank was being restored](R2-KL10-replaced-key-pays-after-a-skip.md) |
| KL11 | [An account on which a thief of the bank's key has signed may be unusable](R2-KL11-account-after-a-stolen-bank-key.md) |
| KL12 | [Damage to an SDK journal's last lines passed for a torn write after a power cut](R2-KL12-damage-after-a-power-cut.md) |
| KL13 | [Two writers that no lock reaches spoiled an SDK journal](R2-KL13-two-writers-with-no-lock.md) |
| KL14 | [A bank took two file systems on one disk for two disks](R2-KL14-two-file-systems-on-one-disk.md) |
| KL15 | [Three kinds of payment never go back](R2-KL15-payments-that-never-go-back.md) |
| KL2 | [Rot in a posted receipt, an outcome or a loss notice was never mended](R2-KL2-rot-in-other-entries.md) |
| KL3 | [A refilled archive said ready before it had the others' posted receipts](R2-KL3-ready-before-receipts.md) |
| KL4 | [Validators pruned on the word of archives that had died](R2-KL4-pruning-on-a-stale-word.md) |
| KL5 | [A skip did not ask a validator that was named as gone, though it was up](R2-KL5-skip-does-not-ask-the-gone.md) |
| KL6 | [A validator or witness said ready with rot inside a file](R2-KL6-ready-with-rot.md) |
| KL7 | [An old or missing record of drafts let a validator sign a rival](R2-KL7-old-or-missing-record-of-drafts.md) |
| KS1 | [A removed node can use the passes that it has seen](R2-KS1-removed-node-uses-passes.md) |
| KS11 | [One address could take a gateway's places for copies, and all its inquiries](R2-KS11-one-address-takes-a-gateways-places.md) |
| KS12 | [A suspended bank's payments passed for a flood](R2-KS12-barred-payments-pass-for-a-flood.md) |
| KS13 | [KS13. One customer's wrong payments delay another's pay-back](R2-KS13-one-customer-delays-pay-backs.md) |
| KS2 | [A retired key that leaks counts among the f for good (no fix is possible)](R2-KS2-retired-keys-count-for-good.md) |
| KS3 | [An abandoned draft never lapsed](R2-KS3-abandoned-draft-never-lapses.md) |
| KS4 | [A replaced key can learn how much of its line is spent](R2-KS4-replaced-key-probes-its-line.md) |
| KS7 | [Thirty banks at their quotas could exhaust every validator](R2-KS7-sum-of-quotas.md) |
| KS8, KS11 | [A bank gave no sign of a filling disk, and a proxy's clients shared one turn](R2-KS8-KS11-a-banks-disk-and-its-release-route.md) |
| KS9 | [A lying listed gateway keeps f honest logs behind at readers](R2-KS9-lying-gateway-keeps-logs-behind.md) |
| KW10 | [One archive made the SDK's balance a bare wrong figure](R2-KW10-one-archive-hides-a-horizon.md) |
| KW15 | [An idle gateway said ready while its validators could not sign](R2-KW15-idle-gateway-says-ready.md) |
| KW19 | [The explorer's "Lately stamped" could show a liar's stamp](R2-KW19-explorer-shows-a-liars-stamp.md) |
| KW8 | [Running programs kept the list of nodes that they started with (KW8, KC5, KC6)](R2-KW8-majority-of-the-old-list.md) |
| M15 | [`pay` with no reference paid again after it was killed as it ended](R2-M15-killed-command-pays-again.md) |
| M8, M9 | [Banks that were already upgraded kept two wrong answers](R2-M8-M9-banks-that-were-already-upgraded.md) |
| O1 | [A deposit under the id of a payment of format 1 made money](R2-O1-deposit-for-a-payment-of-format-1.md) |
| O2, O3 | [Statements listed a payment that the opening had left out](R2-O2-O3-statements-list-what-the-opening-left-out.md) |
| O4 | [An outage of over an hour moved a payment into an earlier cut-off](R2-O4-long-outage-changes-a-cut-off.md) |
| O5 | [A restored bank changed a statement that an earlier release had given](R2-O5-earlier-statements-have-no-orders.md) |
| O6 | [After a skip, one of two deposits with like names is refused](R2-O6-look-alike-deposit-after-a-skip.md) |
| S10 | [One customer's questions stopped everyone's receipts and expiries](R2-S10-one-customer-stops-expiries.md) |
| S4 | [A validator whose witness also missed its new key kept the old one](R2-S4-validator-and-witness-keep-a-retired-key.md) |
| S5 | [Restarted gateways forgot the new keys, and nothing confirmed](R2-S5-restarted-gateways-forget-new-keys.md) |
| U3, KL1 | [A validator on two old disks signed, though an archive had its newer seal](R2-U3-KL1-old-disks-are-vouched-for.md) |
| U7 | [One unreadable sector stopped a node that had a sound second copy](R2-U7-unreadable-sector.md) |
| V4 | [A bank that was put back with its old key said ready](R2-V4-bank-with-its-old-key.md) |
| V5 | [On a closed network, a replaced key was told to retry for ever](R2-V5-replaced-key-retries-for-ever.md) |
|  | [A running archive never filled its logs from archives that were only added](R2-added-archives-get-no-seat.md) |
|  | [What stays open at archives and readers](R2-archives-what-stays.md) |
|  | [One cancel stopped a bank's account statements while a validator was down](R2-cancel-stops-account-statements.md) |
|  | [A closed shop went on selling](R2-closed-shop-goes-on-selling.md) |
|  | [One cut-off gave two statements, or none](R2-cut-off-depends-on-when-it-is-settled.md) |
|  | [Empty witnesses and their validators waited for each other](R2-empty-witnesses-never-learn-new-keys.md) |
|  | [A full disk reads as a refusal](R2-full-disk-reads-as-a-refusal.md) |
|  | [The simulator's judge took any start for the gap after a clock's jump](R2-gap-judge-was-loose.md) |
|  | [A row in another currency, or for a later day, was paid](R2-garbled-header-hides-currency-and-day.md) |
|  | [The library's `Reader` keeps the archives that it started with](R2-library-reader-keeps-its-archives.md) |
|  | [A shop that had lost its secret still sold orders twice](R2-lost-secret-still-sells-twice.md) |
|  | [A mended till skipped a payment after a bare number](R2-mended-till-skips-after-a-bare-number.md) |
|  | [An outage was called a failed disk](R2-outage-is-called-a-failed-disk.md) |
|  | [One passing read error destroyed the only copy of a validator's log](R2-passing-read-error-cuts-the-only-log.md) |
|  | [A prepared SDK bill shared its payment with another bill](R2-prepared-bill-shares-its-payment.md) |
|  | [A reference that was garbled in two ways was paid twice](R2-reference-garbled-in-two-ways.md) |
|  | [The SDK paid a repeat again while `fate` waited](R2-repeat-beside-fate-pays-twice.md) |
|  | [The SDK's `pay` threw a bare `TimeoutError`](R2-sdk-bare-timeout.md) |
|  | [A new SDK journal was refused as in use](R2-sdk-new-journal-is-in-use.md) |
|  | [A second process of a bank does not take over from a busy one](R2-second-process-waits-for-a-busy-one.md) |
|  | [A slow clock that was set right made the SDK pay a repeat again](R2-slow-clock-pays-a-repeat.md) |
|  | [A ready validator seemed to lack its first payment](R2-slow-test-outlives-its-retention.md) |
|  | [An order that changes nothing, and names an old generation, fences nothing](R2-stale-order-that-changes-nothing.md) |
|  | [A stalled file of orders asked for an unfreeze to be sent again](R2-stalled-orders-unfreeze-the-old-key.md) |
|  | [A resumed reader lost a payment whose last vote a liar hid](R2-sweep-passes-a-hidden-vote.md) |
|  | [Two tills can make the same request](R2-two-tills-make-one-request.md) |
|  | [A `resume` that could not write let a repeat pay again](R2-unwritten-resume-lets-a-repeat-pay.md) |
| KC19 | [KC19. An archive stopped for a full disk after there was room again](R2-KC19-manifest-finds-no-room.md) |
| P3 | [A restored bank changed an earlier release's statement that ended before another](R2-P3-unrecorded-end-of-a-statement.md) |
| U3, KL1 | [The fix for old disks left two forks, and broke two mixed networks](R2-U3-KL1-vouching-after-its-first-fix.md) |
|  | [A cancel blocked every cut-off if a validator stopped before its deadline](R2-contested-cancel-blocks-every-cut-off.md) |
|  | [One cut-off gave two statements after an archive was down](R2-cut-off-changes-after-an-archive-was-down.md) |
|  | [The SDK gave no balance for as long as one validator was down](R2-no-balance-while-a-validator-is-down.md) |
|  | [A passing read error cost an archive the only copy of a receipt](R2-passing-read-error-loses-a-receipt.md) |
|  | [An SDK till missed a final refund while the archives were cut off](R2-sdk-till-misses-a-final-refund.md) |
|  | [An archive exited when one address stopped it twice](R2-second-rot-in-one-entry-ends-an-archive.md) |
|  | [Validators connected to each other](R2-validators-talk-to-each-other.md) |
| Q1, Q2 | [A passing read error destroyed a bank's only journal, or books that could not be rebuilt](R2-Q1-Q2-passing-read-errors-destroy-a-banks-data.md) |
| Q5 | [A lost index and a read error changed a cut-off](R2-Q5-lost-index-and-a-read-error.md) |
| G6 | [After a skip, statements count money that has gone back](R2-G6-statements-count-what-is-held.md) |
| H13 | [One account's split votes ended late, and held up others](R2-H13-one-accounts-splits.md) |
| J4 | [More rows that an earlier release had cut short were paid again](R2-J4-more-stumps.md) |
| J5 | [Other bills were refused as respellings](R2-J5-other-bills-are-refused.md) |
| KC14 | [Splits beyond an account's quota stay open](R2-KC14-an-accounts-later-votes.md) |
| KL1 | [Snapshots of both disks, or of a witness's memory, made a validator fork](R2-KL1-snapshots-make-a-fork.md) |
| KL3 | [An archive from a snapshot was ready without a receipt](R2-KL3-ready-on-a-snapshot.md) |
| KS10 | [A liar lengthened a review by putting one payment in many bundles](R2-KS10-a-payment-in-many-bundles.md) |
| KS11 | [One stranger behind a proxy could take the places of all its clients](R2-KS11-clients-behind-a-proxy-share-one-address.md) |
| KS14 | [A dripping archive held up an audit](R2-KS14-dripping-archive-holds-up-an-audit.md) |
| KT1 | [Thousands of splits at once ended late](R2-KT1-many-splits-at-once.md) |
| KT13 | [Small gateways left part of the spare room unused](R2-KT13-small-gateways-leave-room-unused.md) |
| KT14 | [Among stuttering validators p99 is 355 ms](R2-KT14-stuttering-validators.md) |
| KT15 | [A quorum that suddenly took over 700 ms cost payments up to 12 s](R2-KT15-suddenly-slow-quorum.md) |
| KT16 | [A wallet with one payment at a time never left a slow gateway](R2-KT16-lone-wallet-stays-with-a-slow-gateway.md) |
| KT18 | [After a fork, a backlog died one payment at a time](R2-KT18-liars-break-up-lots.md) |
| KT19 | [A validator on an empty disk copies the whole log before it votes](R2-KT19-long-refill-of-a-validator.md) |
| KT21 | [With the gateways hung, a third archive was first asked after 4.7 s](R2-KT21-third-archive-is-asked-late.md) |
| KT22 | [A payer at its limit of holes can miss its second](R2-KT22-payer-at-its-limit-of-holes.md) |
| KT6 | [New payments are late just after an outage (KT5, KT6, KT20, KF16 and KF17)](R2-KT6-late-just-after-an-outage.md) |
| KT7 | [A lone payment whose gateway fails behind a queue is late (KT7 and KF3)](R2-KT7-lone-payment-behind-a-queue.md) |
| O7 | [A cut-off left out a payment whose receipt was at archives that were down](R2-O7-cut-off-and-an-absent-archive.md) |
| Q6 | [With every archive down, a validator never learned a bank's new key](R2-Q6-validator-never-learns-a-key.md) |
| Q7 | [A validator called others about a bank's unknown key](R2-Q7-validator-calls-others-for-a-key.md) |
| R1 | [A node took the folder of another role](R2-R1-folder-of-another-role.md) |
| R2 | [One start with a validator's folder as `mirror` ruined both copies of a bank's journal](R2-R2-mirror-in-a-validators-folder.md) |
| R3 | [A delivery node skipped payments and showed no gap](R2-R3-delivery-node-skips-without-a-gap.md) |
| R4 | [An archive that missed a bank's new key went on taking a voided pass](R2-R4-voided-pass-under-an-unknown-key.md) |
| R5 | [`follow --json` confirmed a payment twice](R2-R5-follow-confirms-twice.md) |
| R6 | [`wallet serve` called a replaced key an internal error](R2-R6-replaced-key-is-an-internal-error.md) |
| W1 | [After a skip, a closed account's money could not be put back](R2-W1-closed-account-after-a-skip.md) |
| W2 | [An upgraded bank never started after a skip, if an old account had been closed](R2-W2-upgraded-bank-never-starts-after-a-skip.md) |
| W3 | [A bank deleted a statements' index that it could not rebuild](R2-W3-statements-that-cannot-be-rebuilt.md) |
| W4 | [After a skip, a customer lost as much as the bank had once paid back](R2-W4-skip-strands-money-behind-a-pay-back.md) |
| W5 | [A passing read error let another journal overwrite the only good copy](R2-W5-read-error-mixes-two-journals.md) |
| W6 | [One dead sector kept a whole file of a bank's journal unmirrored](R2-W6-dead-sector-keeps-a-file-unmirrored.md) |
| W7 | [When its mirror failed, a bank said to empty its data folder](R2-W7-failed-mirror-says-to-empty-the-good-copy.md) |
| W8 | [The manual had customers reclaim before a restore was complete](R2-W8-reclaim-comes-too-early.md) |
| Y1 | [A restarted shop's report gave too little as received](R2-Y1-report-lacks-what-came-meanwhile.md) |
| Y2 | [A row was paid twice when `01.2027` became `1.2027`](R2-Y2-values-written-otherwise.md) |
| Y3 | [A busy device shut out giving up and restoring](R2-Y3-cancels-never-knock.md) |
| Y4 | [An SDK wallet that was outrun never knocked, and outlived its signal](R2-Y4-sdk-never-reaches-a-knock.md) |
| Y5 | [A knock that the quick device never reached](R2-Y5-knock-that-is-never-reached.md) |
|  | [A crash while takings were mended left an empty till](R2-crash-while-takings-are-mended.md) |
|  | [A wallet called lasting damage retryable](R2-lasting-damage-is-retryable.md) |
|  | [A list lacked a payment from before its `caught_up_to`](R2-list-is-caught-up-too-soon.md) |
|  | [Upgraded books never learnt from a record that a passing read error had hidden](R2-newer-rows-skip-an-unread-record.md) |
|  | [Two small faults in the verdict on a proof](R2-proofs-two-small-verdicts.md) |
|  | [Receipts stayed behind on a removed archive](R2-removed-archive-is-not-copied.md) |
|  | [New disks in turn dropped a timely receipt](R2-timely-receipt-is-not-copied.md) |
|  | [A cut-off archive took a voided pass for 10 s](R2-voided-pass-in-a-cut.md) |
| G5 | [A salvaging archive let a validator fork](R2-G5-salvaging-archive-lets-a-validator-fork.md) |
| I1 | [A witness with its old clock vouched for a validator that was put back with its memory](R2-I1-witness-with-its-old-clock-vouches.md) |
| I2 | [With one validator down, a contested cancel stopped every cut-off](R2-I2-lost-cancel-stops-every-cut-off.md) |
| I3 | [A late receipt kept the timely one from being copied](R2-I3-late-receipt-keeps-the-timely-one-out.md) |
| I4 | [Late votes began an archive's wait for its turn again](R2-I4-late-votes-begin-the-wait-again.md) |
| J1 | [The SDK's queue of pay-backs showed no pass](R2-J1-pay-back-queue-shows-no-pass.md) |
| J2 | [With one fast clock, one till said paid and another expired](R2-J2-fast-clock-expires-a-paid-sale.md) |
| J3 | [A stranger's payment displaced a sale that was already paid](R2-J3-made-up-nonce-displaces-a-sale.md) |
| J6 | [A shop's report hid that history was lost](R2-J6-report-hides-lost-history.md) |
| KT8 | [Reviews of double spends stall a reader as its memory fills (open)](R2-KT8-reviews-stall-a-reader.md) |
| KW14 | [To a stranger, a payment that a rival killed stays pending (open)](R2-KW14-pending-to-a-stranger.md) |
| N24 | [A validator that was paused twice waited for every archive](R2-N24-paused-twice.md) |
| P21 | [A receiver that hung up after its 413 stopped a webhook](R2-P21-receiver-that-hangs-up.md) |
| P22 | [A half-paid batch that lacked money lost its report](R2-P22-half-paid-batch-loses-its-report.md) |
| P23 | [A month was paid again when it was saved as `2027.01.01`](R2-P23-month-saved-with-dots.md) |
| U21 | [A deposit for a payment that format 1 had paid back made money](R2-U21-went-back-for-format-1.md) |
| U22 | [`migrate` marked another role's folder as upgraded](R2-U22-migrate-takes-another-roles-folder.md) |
| U23 | [A backup that was copied over damaged books was ignored](R2-U23-backup-over-damaged-books.md) |
| U24 | [An upgraded bank takes a look-alike of a deposit whose record is lost](R2-U24-look-alike-of-a-lost-record.md) |
| X21 | [A row with a stray comma was paid with its neighbour's amount](R2-X21-shifted-row-is-paid.md) |
| X22 | [A paid bill was called unpaid beside its dead payment](R2-X22-dead-payment-speaks-for-its-bill.md) |
| X23 | [After a knock, a new daily limit shut a paying wallet out](R2-X23-knock-beyond-a-daily-limit.md) |
| X24 | [Webhook events came twice, under different ids](R2-X24-webhook-events-under-two-ids.md) |
| X25 | [The repeat of a final refund was refused while the archives were down](R2-X25-final-refund-refused-with-no-archive.md) |
| X26 | [A knock of any age paused each device that first read it](R2-X26-old-knock-pauses-an-idle-account.md) |
| X27 | [The SDK blamed the archives for the time that its journal took](R2-X27-sdk-blames-archives-for-its-journal.md) |
| X28 | [A killed or refused batch left an earlier run's report](R2-X28-stale-batch-report.md) |
| X29 | [A busy device shut out the SDK's notes](R2-X29-sdk-notes-never-knock.md) |
| X30 | [A lying archive could set the pace of the SDK's reading](R2-X30-lying-archive-sets-the-pace.md) |
| Z1 | [After one stall, a wallet began every payment at a hung gateway](R2-Z1-stall-turns-a-wallet-to-a-hung-gateway.md) |
| Z2 | [A delivery node that first heard the archives late showed no gap](R2-Z2-first-list-skips-without-a-gap.md) |
| Z3 | [Beside one slow validator, the start of another's pause costs over a second (Z3)](R2-Z3-a-pause-beside-a-slow-validator.md) |
| Z4 | [`wallet resume` never ended a knock that the validators had forgotten](R2-Z4-resume-never-ends-a-forgotten-knock.md) |
| Z5 | [A give-up that lost to its payment held every later event for 10 s](R2-Z5-lost-give-up-holds-events.md) |
| Z6 | [Rust and the SDK differed on three JSON wrappers of a true proof](R2-Z6-wrapped-proofs.md) |
| Z7 | [A payment in an outage waited 5 s for its answer](R2-Z7-answer-after-five-seconds.md) |
|  | [`member check` passed a corrupt auditor's key, and another member's keys](R2-member-check-passes-wrong-keys.md) |
|  | [Moving an archive voided every pass, and removing one twice revived them](R2-moves-void-passes-and-a-second-removal-revives-them.md) |
|  | [A delivery node or a terminal showed a removed archive a good pass](R2-new-pass-reaches-a-removed-archive.md) |
|  | [After 65,536 revoking cancels, no order voided an account's passes](R2-no-pass-is-voided-after-65536-cancels.md) |
|  | [A plain expiry was taken for a count of removals](R2-plain-expiry-taken-for-a-count.md) |
|  | [Removed archives hid their removal from a node that started](R2-removed-archives-hide-their-removal.md) |
|  | [Removing an archive that was down changed a cut-off](R2-removing-an-archive-changes-a-cut-off.md) |
|  | [With no archive, a till names a payment that has gone back](R2-till-names-a-returned-payment.md) |
|  | [Two payments of one sale, each refunded in part, both stayed](R2-two-refunded-payments-both-stay.md) |
|  | [With no archive or gateway, a validator never learned a resumption](R2-validator-never-learns-a-resumption.md) |
|  | [An operator's word from before a pause vouched for the time after it](R2-word-from-before-a-pause.md) |
| L23 | [`settle --until` counted archives that would not give the timely receipt](R2-L23-acknowledged-but-not-kept.md) |
| N21 | [One flipped bit let another journal overwrite the only good copy](R2-N21-one-flipped-bit-mixes-two-journals.md) |
| N22 | [A return that was signed before the removal was published revived passes](R2-N22-return-signed-early-revives-passes.md) |
| N23 | [A wallet that stayed open never told a validator of a resumption](R2-N23-open-wallet-never-tells-of-a-resumption.md) |
| O8 | [A cut-off takes the word of an archive of the last release](R2-O8-cut-off-trusts-an-old-archive.md) |
| O9 | [An archive acknowledges an earlier receipt, and does not keep it as one](R2-O9-earlier-receipt-is-dropped.md) |
|  | [On a closed network with few validators, a till blamed the archives](R2-closed-till-blames-the-archives.md) |
| L22 | [A restarted archive stays unready while another keeps getting receipts](R2-L22-copying-never-ends.md) |
|  | [Two of the lab's hosts shared a draft file](R2-lab-hosts-shared-a-draft.md) |
| AD1 | [After a skip, a payment to a treasury does not go back](R2-AD1-treasury-keeps-a-payment-after-a-skip.md) |
| AB1 | [A batch pays `01/2027` or `März 2027` again once it is saved as a day or a serial number](R2-AB1-month-is-paid-again.md) |
| AB2 | [A wage that was paid back in full is reported as paid by a later run, and is not paid](R2-AB2-bounced-wage-stays-paid.md) |
| AB3 | [A respelled row is paid again if the file also has the row in its first spelling](R2-AB3-two-spellings-in-one-file.md) |
| AB4 | [A till does not pay back a payment that is larger than the shop's daily limit](R2-AB4-pay-back-above-the-daily-limit.md) |
| AB5 | [A till folder from the account's first key does not learn of later keys, and keeps a duplicate](R2-AB5-old-till-folder-keeps-a-duplicate.md) |
| AC1 | [A removed archive that restarts acknowledges receipts that nobody copies](R2-AC1-removed-archive-acknowledges-after-a-restart.md) |
| AC2 | [An archive on an empty disk is ready without copying an added archive](R2-AC2-refill-does-not-await-an-added-archive.md) |
| D64 | [With no archive, a voided pass kept its stream](R2-D64-voided-pass-keeps-its-stream.md) |
|  | [After any restart of an upgraded bank, a new account's payments were doubtful](R2-restart-puts-new-payments-in-doubt.md) |
|  | [A till calls a payment of the right amount `wrong_amount`](R2-returned-payment-is-called-wrong-amount.md) |
|  | [An SDK till threw a bare ENOSPC](R2-sdk-till-bare-enospc.md) |
| AE1 | [A wallet gave up its history on one archive's word](R2-AE1-skip-on-one-archives-word.md) |
| AE2 | [After lost history, a wallet that lacks its own receipts cannot pay](R2-AE2-skip-leaves-a-wallet-stuck.md) |
| AE3 | [More months and days were paid again once they were saved as dates](R2-AE3-more-dates-are-paid-again.md) |
| AE5 | [A bill that was tried just before a write-off stays pending](R2-AE5-bill-before-a-write-off.md) |
| AG1 | [The black box blamed `pay` for calling a dead payment dead](R2-AG1-judge-doubts-a-true-death.md) |
| AF1 | [With no archive, a frozen account's till heard nothing](R2-AF1-frozen-account-loses-its-stream.md) |
| AF2 | [A superseded bank process let a voided pass open a stream](R2-AF2-superseded-bank-vouches-for-a-pass.md) |
| AF3 | [Beside two hung archives, a shop got one event a second](R2-AF3-one-event-a-second.md) |
| AF4 | [After a skip of lost history, a voided pass worked again](R2-AF4-voided-pass-works-after-a-skip.md) |
|  | [On a healthy network, a till sometimes refused to give up a sale](R2-give-up-is-refused-by-chance.md) |
|  | [The story of parked payments could not be carried out](R2-parked-story-awaits-busy.md) |
|  | [The black box blamed a wallet for a restore that had said it failed](R2-rig-blames-a-failed-restore.md) |
|  | [The black box started a node again before the old one had ended](R2-rig-restarts-a-node-too-soon.md) |
|  | [A row was paid again in a spelling that no list had](R2-spellings-that-no-list-has.md) |
| AH3 | [One large unwanted payment stopped a shop's other refunds](R2-AH3-parts-take-the-whole-limit.md) |
| AH1 | [Beside a hung archive, a batch's rerun crawls](R2-AH1-rerun-beside-a-hung-archive.md) |
| AH2 | [A pain.001 that is numbered with 16 digits is refused every tenth run](R2-AH2-numbered-pain001-is-refused.md) |
| AH4 | [An SDK wallet that tried a bill before a write-off pays nothing](R2-AH4-sdk-wallet-cannot-skip.md) |
| AI1 | [After a bank's skip, a never-opened address can keep a payment](R2-AI1-unopened-address-after-a-skip.md) |
| AI3 | [A removed archive on an older disk acknowledges a receipt that nobody copies](R2-AI3-removed-archive-before-it-has-asked.md) |
| A5 | [For the first 10 s of a cut, an archive denied payments that had receipts](R2-A5-archive-denies-only-when-fresh.md) |
| N10 | [With a full disk, a validator exited at every start](N10-full-disk-keeps-a-validator-from-starting.md) |
| N11 | [No validator signed until one archive had built its index](N11-lost-index-holds-up-validators.md) |
| N12 | [An archive that restarted beside a dead one stayed unready](N12-archive-restarts-beside-a-dead-one.md) |
| | [A validator did not mend its record of drafts behind a symbolic link](drafts-mended-through-a-link.md) |
| | [Pasted input, and four unsafe defaults](pasted-input-and-safe-defaults.md) |
| | [A liar can use up the memory of `audit --save-cut` and `--since`](a-liar-fills-a-saved-cut.md) |
| AJ1 | [A request ends late just after a skip](R2-AJ1-request-is-late-after-a-skip.md) |

[Leads, and plans for open bugs](R2-leads-and-plans.md) are kept apart, and so is [the table of verdicts](verdicts.md) for the faults that were first only read.
