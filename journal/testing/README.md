# Checks and reviews

These entries record what was tried against the system, and what that found. [The journal](../README.md#testing) lists the decisions about testing.

- [The independent check](independent-check.md): each promise against what clients got, here and beside the peak load, and the misses.
- [The promise check at full size](promises-at-full-size.md): what each step costs, what rehearsals found in the check itself, and what the one run showed.
- [The check after the first fixes](check-after-first-fixes.md): each promise of the list, as held, broken or not checked.
- [The check after the second fixes](check-after-second-fixes.md): the same, with four new bugs.
- [The check after the third fixes](check-after-third-fixes.md): the same, with no new bug.
- [The check after the fourth fixes](check-after-fourth-fixes.md): the same, with a second judge that rebuilds the logs, on a machine too busy to judge times.
- [The check after the fifth fixes](check-after-fifth-fixes.md): a shorter one, with the readiness of archives and witnesses, and no new bug.
- [The check after the sixth fixes](check-after-sixth-fixes.md): every script, a new second judge, the rates that ten cores carry, and no new bug.
- [The check after the last fixes](check-after-the-last-fixes.md): outcomes, times on quiet cores, seeds and fuzzing.
- [The check after new keys](check-after-keys.md): nothing wrong, three late runs, one fault of a test, and five promises that have no number.
- [Preparing the check before a release](preparing-the-release-check.md): each of its runs made once, seven new promises, two bugs, and the changed tests reviewed.
- [The check before the release](release-check.md): 135 runs, of which four were late, with a gateway's growth and one fault of a test.
- [The black box on format 2](black-box-on-format-2.md): split votes, a lying archive, and devices that share a key.
- [One black box](one-black-box.md): two checks under one command, what became stricter, and the first runs of the new scenarios.
- [The black box's changed tests, reviewed](attacks-second-blackbox.md): nine places tightened, and three changes not shown to be as strict.
- [A hostile review](hostile-review.md): each attack on the money paths, and how it ended.
- [Attacks on the storage fixes](attacks-storage.md): three faults found, and the changed tests reviewed.
- [Attacks on the fixes to banks and tills](attacks-banks-and-tills.md): no money made, three faults in tills, and the changed tests reviewed.
- [Attacks on keeps](attacks-second-till.md): no money lost, and the rules that no test had pinned.
- [Attacks on batches and on a bank's names](attacks-second-wallet.md): nothing paid twice, three faults fixed and one left, and the changed tests reviewed.
- [Attacks on the wallet's turn](attacks-wallets.md): a stranded sweep, two stalls, one way to pay twice, and the changed tests reviewed.
- [Attacks on readers, audits and operations](attacks-readers-and-operations.md): four faults found, and the changed tests reviewed.
- [Attacks on the second fixes to archives and audits](attacks-second-archive.md): an audit that never confirmed a payment, and three races in tests.
- [The attackers' own changes, reviewed](attacks-second-late.md): three suspicions confirmed, one of them fixed, and one more that was only read.
- [Attacks on the last fixes](attacks-second-last.md): two faults in a gateway, both fixed.
- [The remaining changed tests](changed-tests-reviewed.md): three judges that excuse more than they need, and the rest.
- [Changed fault tests](changed-tests.md): each one against its original, and which are weaker.
- [The tests that changed with format 2](review-of-changed-tests.md): a verdict on each, and three faults of the bank that restored tests show.
- [Attacks on new keys, floors and the faster clients](attacks-keys-and-clients.md): two leaks and four other faults, all fixed, and the changed tests reviewed.
- [Removed nodes, new keys and paying through archives](removals-keys-and-archives.md): a crash, a leak and wrong answers, all fixed, and what held.
- [Abridged entries, patience and streams](witnesses-patience-and-streams.md): a cancel that never ended, and a bill that was never given up.
- [Every command after new keys and new nodes](every-command-after-amendments.md): five more faults, all fixed, and the manual's procedures as written.
- [Money, by chance and by the book](money-by-chance.md): a randomised test on real processes, and each recovery procedure under load.
- [Attacks on the operator's procedures](attacks-operators-procedures.md): backups, full disks, skips and new network files, each with a crash or a slip.
- [The procedures again](operators-procedures-together.md): several at once, across builds, and a second attempt at a restore.
- [Attacks on the archives' fixes for liars](attacks-archive-fixes.md): a first record that names a predecessor, and forged copies that stall the writer.
- [Attacks on the fixes of the one second](attacks-second-courier.md), and [on connections, starts, quotas and budgets](attacks-second-limits.md).
- Fresh attacks on [the core](core-last-round.md) and on [the clients](attacks-third-clients.md), and [the check by a tester](check-by-a-tester.md).
- Attacks on the fixes that followed: [gateways and couriers](gateways-couriers-and-pay.md), [batches and releases](batches-and-releases.md), [keeps](attacks-keeps.md),
  [an archive's skips and refusals](archive-skips-copies-and-refusals.md), [deposits and pay-backs](attacks-deposits-amendments-and-pay-backs.md), and [the last ones](the-last-fixes.md).
- [Wallets, tills and banks once more](attacks-fourth-clients.md): standing faults, many commands on one folder, and pay-backs that never went.
- [Wallets, tills, the browser and the explorer](attacks-fifth-clients.md): a killed browser, a full disk, and journals of other accounts.
- [Attacks on signing a postdated payment again](attacks-on-redating.md): a vote that one liar splits, and a cancel that hides a paid bill.
- [The operator's procedures once more](operators-skips-and-alerts.md): skips, restores and alerts.
- [Lost files of a bank's journal](lost-files-of-a-banks-journal.md): what it repairs, and when it refuses to start.
- [Lost files and unmounted disks](lost-files-and-unmounted-disks.md): what the scrubs of a bank and a validator miss.
- [The core on lines that lose packets or are narrow](core-on-real-lines.md), and on full disks.
- [Slow and dripping peers](slow-and-dripping-peers.md), and links that are replaced.
- [The core with power cuts, more validators and a wrong clock](core-with-power-cuts-and-more-validators.md).
- [An archive's skips, mending and readiness](skips-mending-and-readiness.md), with six and eleven validators.
- [The same payments from many origins](same-payments-from-many-origins.md), and skips past a lost bundle.
- [Tests that had failed on an overloaded machine](tests-on-a-starved-machine.md), run again while starved.
- [Self-tests that hold](self-tests-that-hold.md): why the black box's own tests failed now and then.
- [Banks with no archive, and a witness's readiness](banks-with-no-archive-and-witness-readiness.md).
- [Rival drafts, a backlog's pace, and a till with a fast clock](rival-drafts-pacing-and-fast-tills.md).
- [Lost files of a log, and an archive's readiness](lost-files-and-an-archives-readiness.md), with a full allowance of sessions.
- [A log that leapt forward, and scattered bundles](leapt-logs-and-scattered-bundles.md): an archive that takes a log for read too early.
- [Clients with floors and overlapping calls](clients-with-floors-and-overlapping-calls.md): a balance of nothing, and a bill that a restored wallet refuses.
- [Aborts, prepared payments and a large deposit](aborts-prepared-payments-and-a-large-deposit.md): six small fixes to the clients held, and a restored bank refuses a deposit near 2⁶³.
- [Lost records of drafts](lost-records-of-drafts.md): disks replaced in turn while rivals sign, and a last resort that forgets a draft.
- [The start mark, replaced folders and a till that gives way](start-mark-and-a-till-that-gives-way.md): a witness that is ready before it is whole.
- [Lost files, drafts and descriptors](lost-files-drafts-and-descriptors.md): a copy that floods a slow link, and two ways in which a validator still stopped.
- [Couriers in a crowd, and a validator that is short of descriptors](couriers-in-a-crowd-and-open-files.md), with a bank that has lost its oldest file.
- [Archives with a validator out, deposits and cancels](archives-with-a-validator-out.md): a deposit beyond the end of the line, and a refund that waits for no cancel.
- [Slow motion](slow-motion.md): the whole network at the peak on one machine, and how far that can be believed. *Superseded.*
- [Tests that had been eased](eased-tests.md): a verdict on each of 22.
- [Where the documents disagreed](contradictions.md), and which side won.
- [Every promise against a record of requests](record-at-52014893.md), at `52014893`: seven finds, and no loss.
- [Every promise against a record of requests](record-at-d0e2f22f.md), at `d0e2f22f`: one find, and no loss.
- [The promises against a record with dead archives](record-at-9248b818.md), at `9248b818`: exact books, nine finds, and no judgement of time.
- [The record and the fault scripts after the last fixes](record-at-cbe6ef05.md), at `cbe6ef05`: exact books, two wrong events, and which changed tests are weaker.
- [Features together](features-together.md): five stories at once, through an upgrade, new keys and cuts.
- [Two tests that failed once, and one that was weak](two-failures-and-a-weak-test.md): a page held in memory, a cut-off under load, and the answer to validators during a rebuild.
- [Excused archives with the other features](excused-archives-with-other-features.md): a successor that was never ready, and a verdict on the changed fault tests.
- [Three races in the tests of tills and refunds](three-races-at-the-till.md): an unnamed payment, a vote split by its deadline, and a pass that no archive can judge.
- [A review of the changes that cut clients' requests](review-of-fewer-requests.md): a paid label that opened as unpaid, what one lying gateway costs, and four suspicions.
- [Backups, tokens and periods, tried from the manual](backups-tokens-and-periods.md): exact books and no missed payment, comments that were tokens, and restores that one bit stopped.
- [A review of cold storage, handovers, limits and faster tills](review-of-cold-storage-and-faster-tills.md): a replayed expiry, a promise about memory, and which changed tests are weaker.
- [Limits, returns and notices, tried together](limits-returns-and-notices.md): exact books, a bound that was too low, and a sale that dies behind hung gateways.
- [A review of the changes for late archives and undecided payments](review-of-late-archives-and-balances.md): one new stoppage, two changed tests, and two failures under load.
- [Tests that changed when clients' requests were cut](tests-changed-with-fewer-requests.md)
- [The record with handovers, limits on outflow, returns and cold storage](record-with-handovers-limits-and-cold-storage.md)
- [The promises while requests were cut](record-after-the-requests-were-cut.md): three finds, the reworded promises, and the tests that became weaker.
- [The checks at `229615d1`](checks-at-229615d1.md): the release check, and the failures that it left untraced.
- [Two clocks ended a bill that kept dying](sdk-bill-that-is-always-beaten.md): why an SDK test failed now and then.
- [The check among liars](check-among-liars.md): no wrong answer, two cases that have become late, a wallet that gives up early, and four faults of the check.
- [The fault scripts, old folders, old manuals and installing](scripts-and-old-folders.md), at `3df8e2ff`: no wrong answer, two known delays, and four old commands that break.
