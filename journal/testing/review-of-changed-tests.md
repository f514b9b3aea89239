# The tests that changed with format 2, reviewed

Somebody who wrote none of them compared the tests at `fb2e9d43` with those at `49102426`, and then the changes for the archives' speed and for parking at gateways.
Of 1,760 names of tests and checks, 230 are gone and 484 are new. The rule is that no limit, timing, workload or seed changes to make a test pass.

The diffs of the simulator's, relay's, reader's, bank's, wallet's and end-to-end tests and of the black box's judges were read whole. The SDK's, archive's, audit's and
validator's were read mostly by their changed assertions. Deleted files were matched with their successors by name, and read where none matched.
The golden vectors, the explorer's tests and most of the black box's recorder were not read.

## Restored tests that fail

These were faults of the bank. They were fixed in `4eea2e98`, which put the tests in the tree.

| Story | What happens |
|---|---|
| A payment is never both credited and paid back, in 1,000 random runs. The port had 256. | The 67th run failed, so the ported test fails now and then too. The bank pays a stray payment back, dies before it saves that, and restarts with no feed. The account is opened, and the books call the payment credited. An opening revokes pay-backs on their way, but does not learn of those that are confirmed. |
| After a skip, a payment that may have gone back is not credited. The service's test and the black box's `a_posted_receipt_brings…` now assert that it is. | A payment whose pay-back every archive has lost is called credited, with a balance of 7 for 0. It cannot be spent or go back twice, but a till would take it for a sale. |
| No bank keeps another's payer from being paid back. | Turns are now by payer alone. Behind 97 payers of one bank it takes 3 s. The limit was two turns, which is 1 s. |

## Weaker, and now restored

| Test | What was lost | Now |
|---|---|---|
| Black box: devices' patience | After a failure, 50 s became 150 s. The new 30 s is only a slow finding, which CI ignores. The old test was wrong, since the recorder hosts their gateway and was 80 s late. | Stuck at 50 s plus the recorder's worst measured delay, with a spoiler. |
| Black box: E1 and forkers | A forker counted as having voted for the whole run, even while it only denied or withheld. So 7 votes of 9 ended a payment. | It counts from when it begins to fork. |
| Bank: an account that the operator leaves out after a skip | The part about an account that had been open. | Restored, with a test that a skipped pay-back is neither repeated nor spent. |
| Payer: a dead rival shown in place of its killer; a pay-back of the rest behind an undecided refund; a bad bill in a run; a pay-back under a fast clock | Dropped, though their mechanisms remain. | Restored, and they pass. The first now also lets the payer wait while the archive lies. |

## Still weaker

| Test | How |
|---|---|
| Black box: households | A recording that is overdue leaves out steps. That was silent, and is now a slow finding. At a load average of 190 it happened, so a busy CI tries fewer stories. |
| Bank: the random runs with a double voter and an operator who skips | Gone. The simulator has liars, but nothing random has a skip. |
| `of_two_right_payments…`, in Rust and the SDK, and the black box's D33 | A snapshot with no archive may now call the second payment a sale too. Exactly one still stays. This is the price of tills that sign nothing. |
| Black box: `a_wallet_cancels_no_live_payment_unasked` | It leaves out lines that are shared with other devices or the bank. Those stories are new. |
| `status_says_that_a_bank_which_has_skipped…` | It no longer has a bank that serves nobody. |
| `a_restore_does_not_end_on_the_word…` | It now repeats `wallet restore`, where a balance used to be enough. |
| CI's step for known issues | Removed with the faults that it showed. Its timed scripts no longer run there. |
| `a_crowded_gateway_is_eased…` | It failed with 185 ms against 160, and passes since the simulator stopped queueing trials. The model had exempted only messages with no payment. While that stands, count it as a known miss. |
| `a_first_attempt_is_not_shed…`; `a_liar_that_wins_a_trial…` | In the first, a retry is refused before anything can join it. The second watches for 550 ms, where it watched for a second. |

## Went with its mechanism

Keeps, tills' mirrors, markers and their names, holds on credits, batches' leaders and nonces, sweeps to the limit, wallets' own floors, contested transfers,
holes filled by readers and archives, the witness's turn after the local disk, the courier's old scout and its rule for lost copies. Each successor asserts the same sums or more:
a split vote used to strand money, and now must strand none.

Two of these cost users something. An overloaded gateway refuses after 2.5 s, where the limit was 160 ms. And a lone wallet that has just heard `Busy`
sends four copies of its next payment within the second, where it sent two. The limits on confirmed payments and on capacity are unchanged.

## As strict, or stricter

| Change | Why |
|---|---|
| `a_refund_that_the_wallet_cannot_afford…`: one call to the bank became two | The count is still exact, so polling fails it, and the refusal is the same. The payer's `a_pay_back_that_the_saved_allowance_does_not_cover…` demands the second call. |
| Black box: the feeds in `mirrors` | The old test was wrong: a bank must learn how its last order ended before it starts. Only the treasury's last run is shown, and every credit stays hidden. So that run alone no longer has to come from the mirror. |
| Black box: time-outs in steps; a bank's very last answer; rounds in `beside` | The seconds are the same unless the recorder stalls, and latency is still by the wall clock. The sums are still exact. |
| Requests open for 8 s, where they were for 3 or 4, and for 7 in the SDK | A wallet signs nothing with under 5 s left, so the time to pay is no longer. |
| Three archives for two; rigs without delivery nodes | Where all archives were killed, all still are. Pruning's tests keep a majority away. |
| Plain or varied padding for compact bodies, in the reader, relay, validator and audit | It restores the bytes for which the limits were set. |
| `limit` read as `balance`; five votes to kill or release, for three; damage to renamed files | The same money and harm, by the new definitions. |
| Archives' payments dated by the clock; the steps in the bank's test of floors; the simulator's receipts of later rounds | The assertions are unchanged. |
| The load tests | No limit, workload or seed changed, and known misses now pass. |
| Black box: the spoiler `a_bank_pays_back_and_credits` | The spoiler was wrong: it changed a bank's first closing answer, and the check reads the final one. The check is unchanged. |
| Black box: deaths by deadline in `a_wallet_cancels_no_live_payment_unasked` | The judge was wrong: it read only logs, and noes to a late payment are in none. It blamed a wallet that cancelled 21 s after nine validators had signed such noes. It now also takes a verified proof of death, if the deadline and every vote precede the cancel. A new spoiler shows that a later death excuses nothing. |
| Black box: two findings of `ERR_MODULE_NOT_FOUND` | No check changed. Another step's `npm ci` had emptied `node_modules` during the recording. Steps now install only after the lock file has changed, and the SDK's build writes only what has changed. |
| Black box: the earliest time of a real wallet's payment through the splitter | One record in four dated a payment 374 ms before a starved recorder had read it, and 970 ms after it was signed. The judge took the reading for the sending. For those payments alone it now starts from the signing. That the payment went by an archive is likely, and was not confirmed. |

## The changes that came after that review

Somebody else, who wrote none of them either, read each diff. No limit, timing, workload or seed changed.

| Change | Verdict |
|---|---|
| The bank's held pay-backs (`4eea2e98`) | Stricter. The three stories above that failed are back in the tree, the random one with its 1,000 runs. `an_account_that_the_operator_leaves_out…` now needs the operator's deposit, and asserts the same sums and the amount held. `a_posted_receipt_brings…` demands a hold and no credit, with a spoiler for each. That a posted receipt is credited is left to `heavy/posted-receipts` and `a_merchant_who_accepts_a_receipt…`. |
| The rig for closed networks (`a6a161e1`) | As strict. On an open network it adds no pass and no key. On a closed one the tests' own questions are an auditor's, so those runs show that customers can work, and nothing about leaks. |
| The upgrade's `direction` (`2a0933f2`) | Stricter. The lists must still be equal, with one more field. |
| The set-up of `false_loss_notices…` (`39d0f320`) | As strict. Only the set-up is repeated, before the liar starts, and it ends in the same state as before. |
| Three of the explorer's tests (`6f70bc68`) | As strict. The payment is still above 2⁵³, the cancel's row must now also say "no money", and the mock still answers the list under test. |
| Cancels in `paying_back` (`1030c417`) | As strict about money. Only rows from one of two accounts to itself are left out, so the test fails if the extra payment is anything but a cancel. **The number of those cancels is no longer bounded.** |
| Cancels in `amending` (`eb8fc44f`) | The same. Transfers are counted exactly, in the wallet too. **It takes the number of cancels from the wallet's own list,** so a wallet that cancelled too often would pass. |
| `xtask/schemathesis.toml` (`6f70bc68`) | The new routes take signed bytes, so their exceptions are those of the old ones. **Two are wider than they need be.** `wait_ms` is 0 on every route, where it was on two, so no other value is tried. And the two routes that take a list of ids may answer 200 to any bad input, where only a missing body needs that. |

## The changes since `9fee64bb`

A third reader, who wrote none of them, read each diff that removes or alters a line of a test or a judge. The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| Parking at gateways: `joining`, the window's tests, the simulator's relay and load tests | Nine known misses lose only their `should_panic`. No load, seed or limit on confirmations changed. Exact times follow the new door. **A refusal may now take 2.5 s, where the limit was 160 ms.** That is the design's price, and not a test made to pass. |
| The courier's copies, in Rust and the SDK | As strict: the times are exact, and some were ranges. A lost copy now joins the backlog, and the simulator judges what that rule was for. `nothing_is_copied_after_a_trial…` ignores one payment in five, where its forerunner demanded silence. |
| Simulator: a false receipt counts as a refusal, with a forging bundler | Only in one new test. **The model is kinder than the product,** whose courier drops the link to the honest edge that passed it on. |
| Simulator: `check_emptying` takes a verified receipt of round 0 | The judge was wrong, since a liar's yes can confirm. The limit is the same. |
| Validator: an account's share of later votes | It follows the new quota, and every count is still exact. |
| Tills: wrong amounts, and snapshots with no archive | Stricter. A wrong amount goes back with no request, and no earlier payment is called the sale. `a_terminal_judges_by_the_receipt_alone…` now needs a fresh receipt, as the product does. |
| The bank's random pay-backs; the report's columns; the delivery shelf; the audit's CSV in the heavy judge; the retry rule in `beside` | Stricter, or mechanical. |
| Heavy judge: E1 counts from when the lab sends a late rival | The judge was wrong. The 5 s are unchanged. |
| Black box: E1 at a late or a stranger's reader | **Weaker,** and the README lists the case. It first excused every dead payment with such a rival. After this review it excuses only one that lacks its own quorum of noes, which such a reader cannot know to be dead. |
| A new load test of edges is marked `should_panic`; the planted bug `freeze-counts-noes` came and went | Neither replaces an older test. The first is a known issue. |
| `schemathesis.toml`: events and statements | New routes only. They may answer 400, 404 or 409 to any input, and `wait_s` is always 0. |

### The retired reproductions

Every test that [the table](reproductions-retired.md) names in full exists. For 32 rows, the deleted script was read beside the named tests, but not all of their helpers. In 26 the test sets up the case and asserts its outcome, or is fairly called `counted`.
The other six are narrower than the table says:

| Script | What the named test leaves out |
|---|---|
| money/reopened-request-keeps-duplicate | It has a wrong amount, where the script had a second right payment for a request that the backup lacks. |
| storage/new-folder-not-synced | The SDK's journal. No test cuts its power. |
| wallet/slow-archives-stop-pay-backs | The SDK's till. |
| storage/mirror-unmounted-while-running | It shows that the store refuses the folder, and not that a bank then takes no deposit. |
| validator/witness-clock-hides-outage | That the validator is not ready meanwhile. |
| wallet/accept-denies-a-sale | A timely receipt that is handed over after the expiry, with the bank down. |

The 26 are `bank/{snapshot-of-a-bank,start-without-disks,verdict-before-sync,receipt-not-refilled}`, `known/{secret-in-config-error,status-aborts-on-a-long-answer}`,
`money/{better-backup,damage-is-pruned,skip-on-a-backup}`, `promises/{snapshot-pays-twice,paid-becomes-undecided}`, `reader/{restarted-reader-loses-payments,liar-pins-a-gigabyte}`, `security/seats-taken`,
`storage/{checkout-shows-expired,audit-of-no-statements,bank-denies-a-credit,stop-during-the-start-aborts,unnoticed-rot,flood-stops-a-validator}` and
`wallet/{refund-on-a-snapshot,cancel-counted-twice,payment-in-flight-at-restore,sdk-journal-lock,paid-by-returned-money,split-vote}`.

## The changes from `4603e79d` to `6f7376dd`

A reviewer (a model), who wrote none of them, read each diff that removes or alters a line of a test, a judge or a rig. The generator of the upgrade's samples was not compared with its new home.

### Weaker, and now restored

| Test | What was lost | Now |
|---|---|---|
| `a_request_ends_though_its_payers_bank_is_suspended` (`7ef4cc60`) | Demanding `expired` was wrong, since a later round may confirm the payment. But it then took either ending, so a till could call a paid sale expired. | The ending must match the payment's fate. |
| `a_fork_whose_sides…` (`a69d5a6a`) | The race was real: a reader that has the archives' side asks the liar only for what follows, and this liar had no more. But that order was then left untested. | A second test has that order, and demands evidence at the liar's next seal. If the liar signs no more, that reader never holds both sides. |
| `a_till_that_learns_a_secret_late…` (`2340f633`) | It wrongly named which of two right payments goes back. Its successor changed the workload to a late one. | It has both. Exactly one of two right payments goes back. |
| The lying archives of the end-to-end tests | No line changed, but wallets now discount a list that is not `fresh`, so the lie was easier. | They claim to be fresh. |
| `a_bill_that_was_given_up…` | It passed without its fix, once a failed disk could be retried too. | Both answers must be the same. |
| The upgrade's batches | They gained a blank last line that they did not need. | As before. |

No test among the wallet's liars noticed if `is_returned` ignored `fresh`. `only_a_fresh_list_shows…` does.

### Overtaken by a fix

| Change | Verdict |
|---|---|
| `but_never_while_one_is_only_slow_or_busy` | It asserted the bug. Its successors have exact times, and still forbid going past a gateway that works through its backlog. The lab's wallets follow the product's rule. |
| `a_retired_key_stops_a_validator_only_from_an_archive…`; the upgrade's `test_a_till_returns_no_late_payment…` | Each asserted the bug. Their successors are exact. |
| `a_file_and_a_copy_that_was_cut_short…`, and last line ends in other batches | Stricter: the cut file pays nothing. **A stump that an older release paid no longer stops its whole row,** and no test has that case. |
| Damaged takings, and a bank's damaged books | A rebuild replaces the refusal. The same takings and balances are asserted. |
| Two tests in `rekeying.rs` also kill the validators | As strict. Validators now give amendments, and the node must still ask in vain. |
| `replace_disk`, and `an_archive_keeps_coming_back` | As strict. They wait for the same moment as before, which now comes before `/ready`. |
| The simulator's reader hears more archives after a denial | The new rule needs them. Logs, bodies and deaths still come from one. None is ever stale there, so only the reader's own tests show that bug. |
| A forged allowance is offered to each validator; an under-signed amendment is signed by the test | The refusals are still exact. |
| Four tests that were expected to fail: two horizons, an abandoned draft, the SDK's full disk | They pass, and assert as much or more. |
| The probe of false link keys leaves out validators after their keys have changed | Each of them then shows its true key in an amendment, so no false pin is left. **Only runs with no new keys now probe them.** |
| A story signs its suspension itself; a restored bank's accounts are compared without `horizon_spares_credits` | The first keeps the story's set-up. The second belongs to the horizon, which was already left out. |

### As strict, or stricter

| Change | Why |
|---|---|
| The judge of gaps; the simulated tills; `give_up`; `a_request_is_paid_once…`; the SDK's `keys` and `wallet` tests | Stricter. Ranges became exact, and retries or filters went. |
| The shops' judge goes by reference, and some steps share an instant | Two requests may share an expiry. The number of steps is the same, and the simulated time about 6% less. |
| `a_full_validator_starts_without_writing…` measures its second start | The old test was wrong, since a first start may copy an entry from the witness. |
| The SDK's test of giving up repeats the request's lifetime | That is part of the request. The assertions are the same. |
| `sale-that-was-turned-down`; rigs that quote dead nodes; the lanes of CI; new signatures | Mechanical. |

`so_it_is_at_the_liar_s_next_seal…` later failed once with evidence of a fork in place of a broken link, and now takes either. The test of consents lost the ten minutes that were undone.

## The changes from `6f7376dd` to `b5ebbbcd`

A reviewer (a model), who wrote none of them, read each diff that removes or alters a line of a test, a judge or a rig. Deleted scripts were matched with their successors by their descriptions, and not all successors were read.

### Weaker, and now restored or pinned

| Test | What was lost | Now |
|---|---|---|
| `overload/outage-rebound`, `stand-alone-rebound` and `courier-timers-starve` | They had failed at 26,679, 5,517 and 24,000 payments a second, and were given 5,000, 4,000 and 2,500. Two then passed. | The failing loads are the defaults. A machine that cannot carry one gives no verdict. They were not run again. |
| `signatures_that_are_collected_in_time…` | It was expected to fail, and passes on a network that was given archives. | `signatures_cannot_be_kept_though_the_signers_restart…` pins what happens without them. |
| The SDK's "a request of format 1 that has expired…" | It was expected to fail, and passes at a till that was given a wallet. | The old case is pinned again. |
| The API fuzzer's lists of waits | Nothing, but they had not been run, and failed. | [Fixed waits](eased-tests.md), which are not zero. |

That run also failed because a closed account's deposit can be read, which the fuzzer took for a deleted resource. The API means that, so the reviewer turned that one check off below `/v1/accounts/{account}`.

### Still weaker

| Deleted script | What its successors leave out |
|---|---|
| `lost-index-and-a-read-error-change-a-cut-off` | They check that the archive is not ready. None checks its answers, or the statement. |
| `one-accounts-split-votes-end-late` | They count work and turns. None holds real processes to 5 s under that load. |

### Overtaken by a fix

| Change | Verdict |
|---|---|
| `amnesia.rs`: an archive that hangs now keeps a validator down, and two tests of refilled archives are gone | They asserted that a majority is enough, which was the bug. Every archive must now answer, and both ways out have tests. The case of one replaced disk was dropped, and is back. |
| `a_shop_that_has_lost_its_secret_finds_a_sale…` | It wanted the older payment to be the sale, which [let a stranger displace one](../bugs/R2-J3-made-up-nonce-displaces-a-sale.md). It now demands that the ending stays, and that exactly the other payment goes back. |
| `a_paid_order_that_a_backup_lacks…` dates its votes by the clock | Votes' times now decide whether a payment came in time. The assertions are the same. |
| `a_reader_that_has_lost_most_of_its_archives…`; the vector of a known refund; the frozen account's bill | Each asserted the bug. |
| The test of consents | Its ten minutes went and came back. It is exact to the second. |
| A simulated lone wallet asks the archives at the first `overlaps` | Real ones do. The wait counts in its time, and the limit is the same. |
| The simulated gateway's threshold for a light load is divided by the scale | Otherwise a scaled peak would pass for a light load. |
| The SDK's times of copies to a lone archive | The second copy was the bug. The times are still exact. |
| The lab marks a copy for an archive once it has a socket | Marking an old copy as new was wrong. **But real wallets wait for no socket,** so more of their copies come as new than the lab's now do. |
| The archive's rig lets an archive with no wait propose at any time | That is the validator's own rule. |

### As strict, or stricter

| Change | Why |
|---|---|
| Other tests that were expected to fail | They pass with the same cases. `any` became `all` for accents. |
| The shops' judge; the SDK's test of turns; the slow quorum; the story of several tills; `status`; a cancel's message | A narrower excuse, more cases, or more assertions. |
| Judges take `narrowed` wherever they judged a repeated `confirmed` | The same ranges are judged. Where only `confirmed` counts, it is now demanded. |
| `so_it_is_at_the_liar_s_next_seal…` takes a fork or a broken link | The liar has committed both, and exactly one piece of evidence is still demanded. |
| `an_archive_that_hangs_up…` | Links are numbered from one less. Five failures are still borne, and six are not. |
| A batch's split amount | The old row is still refused, for its extra cell, and a new row has the old reason. |
| The black box repeats `amendment publish` | Only in one new story, which takes the quorum away. |
| Passes in rigs and vectors; `missed_by_one`; `vouch_for`; the simulated till's giving up | They follow the product, and no assertion changed. |
