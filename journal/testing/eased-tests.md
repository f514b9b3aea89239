# Tests that had been eased, or had failed now and then

A model that read the history up to `5de9e3f4` listed 22 such cases. Two reviewers (models), who wrote none of those tests, took each in turn: put the test back, pin the old case as an open bug, or show that today's is as strict.
The verdicts are model-labelled, and from reading unless they say that something passes or fails. **Open** means that none of the three was done.

| | What had happened | Verdict |
|---|---|---|
| KF1 | The simulator counts the payments that a device loses at one instant as one loss. | The old judge was wrong: it failed a run whose tasks were all done in 214 ms, and its count was no promise. A payment now goes uncounted only if its task has a receipt within a second of its sending. The bug of seed 33700638 has a test of its own, `a_revoked_allowance_costs_one_payment…`. |
| KF2 | The simulated payer was allowed to take a receipt of round 0 from an archive. | A real payer does so too: `a_payer_finds_a_receipt_of_round_0…` is new, and passes. |
| KF3 | A gateway that withholds became one that is frozen. | Put back, and it passes. Its limit of 2 s is not the promised second, which is [pinned](../bugs/R2-KT7-lone-payment-behind-a-queue.md). |
| KF4 | A test's gateways were changed after it had failed. | Put back: `so_they_do_when_all_the_edges_are_idle` passes [since a fix](../bugs/R2-KT13-small-gateways-leave-room-unused.md). |
| KF5 | `a_crowded_gateway_is_eased…` was said to pass only because the model did not queue trials. | As strict. Today's model queues every bundle and every forwarded payment, and knows nothing of trials. The test passes with its first load and its 160 ms. |
| KF6 | Two tests of trials looked at less, and a refusal may take 2.5 s where it had 160 ms. | `nothing_is_copied_after_a_trial…` now names every copy, and `a_liar_that_wins_a_trial…` watches for its whole second. The refusal is **not put back.** No numbered promise had the 160 ms, and [parking](../overload/parking.md) gave them up so that nine tests of confirmations pass. Its test demands 2,500 to 2,520 ms. |
| KF7 | The simulated courier kept its link to an edge that passed on a forgery. | Put right: it drops the link, as the real one does. All 72 load tests pass so. |
| KF8 | The judge at full size excuses a silent validator and a rival with no vote, and audits only archives. | The old judge was wrong in the first two. A validator on a full line is silent and votes, and nobody can end a payment that has no vote. Each exception has a test of its edge in `blackbox/tests/test_beside.py`. **Open:** no audit at that size reads from validators. |
| KF9 | The one check at full size had 600,000 payers and no liars, and its books were not judged. | B12 now counts as tried only with 14 million payers. A violation that is filed under D1 still fails the run. The rest is **open,** and needs many machines. |
| KF10 | CI does not judge the second on real processes. | **Open** in CI, whose machine is busy. There the simulator judges it, in virtual time. `typescript/sdk-timed` and the ignored test of credits keep their limits, and are run by hand. |
| KF11 | The lab got more sockets, and the delivery benchmark more addresses and quicker banks. | As strict. Real wallets share no sockets, and no limit changed. Older figures do not compare. |
| KF12 | Two tests no longer bounded the cancels. | Bounded again. `paying_back` allows one for each stray payment, and in `amending` each must be for a barred payment. |
| KF13 | The API fuzzer never waited, and two routes could answer 200 to bad input. | Put back for the two routes. It now waits 30 ms or 1 s, and tries no other value. A list of values failed: the fuzzer also sent the largest, and called the documented 25 s too slow. |
| KF14 | A till on a snapshot, with no archive, may call a returned payment the sale. | Pinned: `a_snapshot_with_no_archive_does_not_call_a_returned_payment_the_sale`. **Open:** an overdue recording still leaves out steps, and reports that only as slow. |
| KF15 | Six other judges or set-ups changed after failures. | [Earlier](review-of-changed-tests.md) [reviews](attacks-keys-and-clients.md#changed-tests) found the old ones wrong or the new ones as strict. They were not read again. |
| KF16 | `overload/courier-timers-starve` has never passed at its own rate. | **Open.** It had been given a tenth of that rate, and has its own back. It [passes at the tenth](../bugs/R2-KT6-late-just-after-an-outage.md), where it cannot show the bug. `a_backlog_leaves_only_as_its_copies_are_answered…` can. |
| KF17 | The two rebounds chose their own load. | Each has a fixed one, at which it was once late: 26,679 and 5,517 a second. Neither has been run at it since, so those misses are [open](../bugs/R2-KT6-late-just-after-an-outage.md). |
| KF18 | `promises release` has never run from end to end. | **Open.** It needs a quiet machine for half an hour. |
| KF19 | Five runs were late on a busy machine, and held when they were made again. | No limit or load changed, and X8 excuses a starved machine. One quiet pass each does not prove that cause, so it is **open** with KF18. |
| KF20 | Seven tests failed under load, for no known reason. | **Open,** and [not reproduced](tests-on-a-starved-machine.md). The rigs now [print a dead node's last words](../bugs/R2-KC3-deaths-that-nobody-explained.md). |
| KF21 | No test noticed a forgotten `LAYOUT`, the simulator lacks the archive's index, and some retired scripts have narrower tests. | `the_same_logs_give_the_same_rows_until_the_layout_is_raised` is new. The rest is **open.** |
| KF22 | Five kinds of run had never been tried, such as a salvage after amendments or migrating a large bank. | No test was eased. The reviewers tried none of them, so it is **open.** |
