# The remaining changed tests, reviewed

The attacks on [storage](attacks-storage.md), [readers](attacks-readers-and-operations.md), [banks and tills](attacks-banks-and-tills.md) and
[wallets](attacks-wallets.md) each reviewed the tests that the fixes had changed. Somebody who wrote none of them read the rest, and every change
from `aeb8a07` to `8e23a58` in the judges of the black box, the lab and the simulator. Nothing was run.

## Weaker than they needed to be

Each old judge was wrong, since it failed sound behaviour. Each new one excused more than that behaviour, and has since been closed as the last column says.

| Judge | What it had to allow | What else it lets pass | What would close that |
|---|---|---|---|
| The promises' judge of requests, in `till-snapshots-unmirrored` | A request that only the lost disk had never ends, and its payments are kept. | Such a request is also left out of "both kept and returned". So a sale that was reported paid could go back unnoticed. | Fail if a lost request was paid, and its payment has a pay-back number 0. |
| `a_wallet_never_cancels_unasked` | A wallet that went back sweeps its line. | The new clause looks only at bills that are not dead, so such a wallet passes once its unasked cancel has killed a live bill. | Also look at dead bills that it signed after going back, unless earlier payments had killed them. |
| `a_bill_is_paid_anew_only_when_its_payment_is_dead` | A silent snapshot's first payment is dead from the start. | Any rival counts, up to 250 ms after the signing. So a second payment that was alive passes if it is cancelled promptly. None that passes can be confirmed. | Count only rivals from before the snapshot was put back. |

No spoiler tries the new clauses of the last two.

## Rightly changed

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| The lab's "confirmed, which nobody sent" | Yes. A restarted bank signs a marker. | It excuses only one unit from an account to itself, with a marker's reference, which no payment of the fleet has. It does not check that the payer is an anchor. |
| The black box's amendments | Yes. A bank now joins suspended. | As strict: an exact list, one longer. The spoilers still hit the suspension and the resumption. |
| The promises' "a bill was paid twice" | Yes. Sweeps all have the empty reference. | As strict for every payment to another account. |
| The promises' "a limit fell" | It had no case of both disks lost. | It excuses only an answer with a horizon, between that loss and `complete`. Final balances are still exact. |
| The promises' recorder | Yes. It killed a reader that was still confirming, and gave up on a refund that was not yet signed. | The deadline is the same. |
| `rot_is_found_and_mended_before_the_other_disk_is_lost` | Yes. It demanded the salvage that could not end. | Stricter: more rot, and the journal must have its old bytes again. That it serves on meanwhile has a test of its own. |
| The SDK's three counts of a restored wallet's payments | Yes. They raced its sweep. | As strict about money: the same balance, and exactly one payment to others. |
| The two tests of a cancel that wins without a quorum | Yes. They asserted a release on the wallet's own count. | Stricter. |
| The audit's endless log, and the simulator's slanderers | Too loose. | Stricter, with the same limits. |
| The validators in the tests of markers | They ignored a skip's floor. | Nearer to real ones. No assertion changed. |
| The spoilers of a balance and of a horizon; `storage/bank-copies-whole-together` | They no longer hit what they aimed at. | The same damage. |

## Changes that nobody had listed

| Change | Verdict |
|---|---|
| The wallet's tests of a held payment sign 500 in place of 100, and the random one holds more | Stricter. The held payment now lies beyond the old copy's next range. |
| The black box beside the peak leaves out an audit's `lost` rows | As strict. There were no such rows before. |
| `lost-history` orders a skip, and no longer takes the absent archive out of the bank's network file | As strict, with one more archive down. |
| A purse whose journal has a flipped bit counts as gone back | It may now sweep, as the first table says. |
| The simulator's scenarios | Old seeds draw the same dice. Those that lose disks in turn are new. |
| Schemathesis expects 409 from a bank's `skip` | The order is new, and a bank that has started has nothing to skip. |

No limit, time, rate or seed of those judges and their scenarios was eased.

## The last changes

Read by somebody who wrote none of them. Nothing was run.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| The three judges of the first table, as closed | Too loose. | Each now does what the last column says, and excuses nothing new. A wallet that went back twice is judged only for dead bills from after the second time. Still no spoiler tries the new clauses. |
| `a_strangers_pay_back_does_not_undo_a_sale`, and the till that was off, in Rust and the SDK | Yes. They demanded "paid" where a till with no mirror cannot rule out a held pay-back. | As strict: the payment must be kept, and settling by it must succeed. The Rust one about a till that was off now also waits until the payment is archived, so it no longer asks an archive that lags. |
| `old_receipts_cannot_hide_a_payment_from_a_restored_till` | Yes, likewise. | As strict about hiding: exactly that payment must be listed. It does not go on to settle. |
| `money_whose_pay_back_is_held_on_its_way_pays_no_request_after_a_snapshot` | It was expected to fail. | Stricter: undecided, and then expired. |
| `known/one-archive-halts-the-network` and `known/one-of-two-archives-returns`, with 20,000 accounts | Yes, going by its author's run in which it failed with every archive up. Its own control was one round, too short to show that. | The load did change. It is as strict about archives: the same rate, time and disks, pruning is judged directly, and with two archives the disks must still fill. No script now shows a checkpoint outgrowing a disk. |
| `validator/confirmed-payments-lost` | Yes. It counted the banks' markers. | As strict: an exact count, and none of its payments goes to its own payer. |
| `wallet/refunded-payment-pays-request` | Yes. It waited for a witness that cannot be ready before its validator. | Only the set-up changed. |

The late fixes to the till, the scrubber and the feeds' horizons were read too. No way was found to make the scrubber write a wrong entry, or to make Rust and
TypeScript end a request differently. What was found is at the end of the files on [the till](../bugs/M8-restored-till-changes-outcome.md),
[rot](../bugs/L5-unnoticed-rot.md), [the bank's horizon](../bugs/N-bank-limit-too-low-without-a-horizon.md) and [the archive's](../bugs/A1-archive-takes-back-confirmed.md).

## After the fourth fixes

Somebody who wrote none of them read every change from `4b2e675` to `bad96f44` in a test, script, rig, judge or test double, also in those that were added within that span.
No rate or seed was eased.

### Weaker than they needed to be

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| The SDK's seven tests that use `withArchives` | Partly. A wallet may give up on a slow archive after 3 s. | They repeated any `no_archive` for 120 s. Now only one that took those 3 s is repeated. What they say of money is unchanged, but a wallet that often waits in vain still passes. **Since undone:** the tests are as they were, and the function is gone. |
| `promises/rebound`, taken out of `open.toml` | Not shown. Only a copy of it has passed, at 7,000 a second. It had failed at 9,000, and its default is 22,000. | Put back, until the script itself passes. `overload/outage-rebound` did, three times, and stays out. |
| `no_record_is_skipped_that_waits_in_another_salvage_for_this_archives_bundle` | Its story was made harder, and no reason is recorded for dropping `assert_has_all`. | It had lost the checks of the bank's feed, the stream, the count, open bundles and the second archive. All are back. Only "nothing is open" had failed, and rightly: ten payments whose other votes both archives have lost keep three on a bundle of their own. It now requires exactly one open bundle. |

### Rightly changed

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| The heavy recorder's second before the archives' last status | Yes. It asked 61 ms after its own sweep. | As strict: all else had been quiet for 4 s, and the count is exact. |
| `a_validator_starts_with_an_amendment_that_it_or_its_witness_cannot_save`, `known/witness-ready-without-drafts` | Yes. They demanded a ready witness with a file on one disk. | Stricter, and as strict. |
| `what_neither_copy_has_is_named` | Yes. It demanded the refusal that kept a bank from a new disk. | As strict: a scrub and a read must name the record, and the first and newest files must still refuse. |
| The tests of a second refund of one amount, in Rust, the SDK and `wallet/refund-on-a-snapshot` | Yes. They demanded what made a retry pay twice. | As strict: the refusal, and then the same totals. |
| `money/refill-with-a-validator-gone` names the validator | Yes. It demanded the rule that let a lying archive make holes. | As strict, for a procedure with one more step. |
| `known/suspended-bank-second-index` sets `index` | It would no longer have reached its attack. | As strict. |
| `wallet/suspension-keeps-a-request-open` and `wallet/dead-flood` leave `open.toml` | No. | The same stories. The case of four votes is listed in the first one's place. |
| Three tests of searches give four votes in place of two or three | Yes. So few can be no receipt, and no longer hold a search back. | As strict, with the same bound on work. |
| `a_batch_gathers_for_one_seal_interval_but_a_full_one_never_waits` | It had the old size of a batch. | As strict: an exact count. A new test has the largest size. |
| `storage/another-journal-under-an-index` | Yes. It met its case by chance. | Stricter: it goes on until the files show the case. |
| The tests of an unasked cancel, and of a witness that is unready without its validator | Both rules were added and undone within the span. | The first have their opposites. The second was only deleted. |
| The heavy judge's check of dead payments has moved | Too loose. | Stricter: it also hears the audit and the archives. |
| The black box's tills, `status`, the archive rig's `problem`, a restored bank's pay-backs, padded histories, a till given its mirror, a salvage with a validator away, the hung archive | Too loose. | Stricter. |
| The hunt for planted bugs | Slow. | The same seeds of each kind, in turns, and one more kind. |
| `SKIP` | New. | Only the two new scripts that need `tc` give it, and it counts for no promise. |
| Signals in the rigs; a bank's longer journal entries; the SDK journal's first line; `Wait::Postdated`; moved set-ups | No. | No judgement changed. |

### The rebound's fixes and the scouts, read as an attacker

No way was found to lose an answer, or to grow memory without bound.

- **Joining.** A payment is queued again at most once, within its origin's share. But [a forger who has a payment can have it shed](../bugs/N-gateway-liar-holds-a-payment.md) again and again. That is older than the rule, and has since been fixed.
- **The window.** The new cut needs 525 ms with no timed receipt, which a minority of validators cannot cause at a busy gateway. It does not lower the limit for new payments, and is never to nothing.
- **Batches.** The order of service is unchanged. A flood can only bring back the old size.
- **Scouts.** By reading, a winner can still steer the next copy, by closing its link: `instead_of` counts from the route that was taken, and by the payment's age, which the liar chooses.
  Later copies are then counted from there. Any gateway that holds a first attempt can do that, and it costs only time.

## After the fifth fixes

Somebody who wrote none of them read every change from `bad96f44` to `9020cbcc` in a test, script, rig or test double that was there before. No rate, limit or seed was eased.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| Three Rust tests of signing a postdated payment again, now `a_postdated_payment_gets_no_rival_until_its_payer_cancels_it` | Yes. The first demanded the rival that can split a vote. | Nearly as strict. A clock that is slow now is the same case to a wallet, and a postdated cancel has a test of its own. It no longer asked for the same bill twice, and now does, and must get the same payment. |
| Their two twins in the SDK, now one | Yes, likewise. | **Weaker than the Rust one.** It only counted the cancels. It now asks for the bill again, and requires that the payment is withheld after its cancel, and that the wallet is then free. |
| The SDK's "a refund of a fast clock goes through once" | Yes. It demanded a second signing. | Rightly gone. No test now has a postdated refund, which waits as a bill does. |
| `wallet/unnamed-payment-of-a-fast-clock` | Its control was the signing again. | As strict. The story is the same, and the control now has a right clock. |
| `no_record_is_skipped_that_waits_in_another_salvage_for_this_archives_bundle`, and `assert_has_all` | Too loose. | Stricter. The count of open bundles is exact, and is still zero for every other caller. |
| The reader's rig and its narrow line | No. | The same answers arrive in the same order, unless a test intercepts bodies, which only the new ones do. |
| The SDK's `withArchives` | Too loose. | Stricter. |
| The faulty disk's quota; the planted bug `sign-a-rival-key` | No. | The quota is off unless asked for. The same check is taken out, where it now is. |
| `open.toml` | No. | It only gained scripts. |

## After the sixth fixes

Somebody who wrote none of them read every change from `9020cbcc` to `065109b1` in a test, script or rig that was there before. No rate, load or seed was eased. One time limit was, and one count excuses more than it did.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| The store's test of crashes | No. | Stricter. Every case runs as before, and again with the mark of where a log starts. |
| The store's `scrub` in the tests of two copies | No. | As strict. It takes the same files, by the calls that the bank now uses. |
| `what_neither_copy_has_is_named` | Yes. It demanded that a log refuse to open without its oldest file. | As strict. That file must now be named by the scrub and by a read, like any other older one. A new test of the bank requires the refusal when the books are gone too. |
| The SDK's "has many in flight" | It judged the machine's speed. | **Looser on time**: its wallet waits 120 s in place of 30 s. The two refusals are still exact, and it now requires exactly 20 payments. |
| The SDK's tests that used `withArchives` | Too loose. | Stricter. A slow archive is no longer retried. |
| Both tests of a postdated payment; `one_cut_gives_one_digest_from_every_source` | No. | Stricter. They only gained assertions. |
| `known/paused-signer-stops-a-validator` | Its set-up could no longer be reached. | As strict. It signs a new draft each time, and still breaks off unless the command is paused with the lock. |
| `money/recovery` | Yes. It counted as made a deposit that was sent to a stopped bank. | Nearly as strict. An order that got a 200 is not repeated, so its loss is still found. But one that a running bank refused is repeated too, and so passes if it is taken within 60 s. |
| The reader's rig; the build of the SDK in three rigs; helpers that became public | No. | No judgement changed. |
| `open.toml` | No. | Stricter. Six scripts left it and must now pass, and the one that it gained is new. |

## The script that `4ef0cd02` changed

Somebody who did not write the change read it.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| `known/signing-again-forgets-a-draft` | No. It followed the page as it then was. | As strict in its judgement: the faults are the same, and the rival must still be refused. **The operator does more**: it gives the signed copy in place of the bare draft, as the page now says. The old steps would still let a rival through, so the cure is partly a new duty to keep those copies. As before, any refusal of the rival passes; the new test in `cli` requires the right one. |
