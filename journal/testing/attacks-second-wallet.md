# Attacks on batches, on a bank's names and on its horizon

By a model that wrote none of these fixes. No bill was paid twice, and no money was made.

## What broke

Each of the first three has tests that were seen to fail before its fix.

| Fault | Fix | Tests |
|---|---|---|
| A bill to a weak key got a range in a batch. In the SDK, signing it threw, and dropped every other bill of the batch. In Rust it led a batch instead of being refused, and its range had to be swept. | No batch takes such a bill. | `a_bill_that_cannot_be_signed_is_refused_and_gets_no_range_in_a_batch`, and the SDK's of nearly that name |
| `reclaim`, and so the balance, waited until no money at all was on its way back. While batches follow each other faster than the bank releases their units, that is never. | It waits only for what was released when it had caught up. | `a_wallet_that_keeps_paying_batches_still_learns_its_balance`, and the SDK's "learns its balance while it keeps paying batches" |
| An account's name in a marker was the start of its key. A payment to any key that starts like an open account's was neither credited nor paid back (D30). A mistyped address fails its checksum, so it took a made-up one. | The name is the start of the key's hash. | `a_payment_to_a_key_that_begins_like_an_open_accounts_is_paid_back` |
| [A batch's unit cannot be spent while the bank is down](../bugs/N-wallet-batch-holds-a-unit.md). | None | Expected to fail |

The SDK's tests opened and funded accounts without repeating an order that the bank asked to have repeated. That failed once on a very busy machine, and they now repeat it.

## What held

Run:

- `no_run_of_batches_clones_and_old_copies_pays_a_bill_twice` is new, since the older random test begins no batch. It fails if a wallet ignores the end that a
  batch's cancel names. It passed 1,200 seeds once, and keeps 40. It does not notice a hash that leaves out the bills; `twins_pay_no_bill_of_a_batch_twice` does.
- The SDK on a real network: six bills at once, and then again in the other order from a journal cut at each line, with a balance that just suffices and a larger one.
- A refund, a payment with no reference and the balance each got their turn during streams of the SDK's bills.
- `money/randomised`, seeds 101 to 103: the money adds up. It showed only the known changes of a restored till's answers. Its Rust wallets pay one bill in each process, so it hardly tests batches.

Only read:

- A keep and a pay-back wait for a batch's ranges as for any others, and their tags differ from its cancel's.
- A bill whose caller gives up during a batch leaves a hole until the next bill or balance sweeps it. Validators that are at a bank's quota of ranges refuse the bills above it until then.
- A batch's cancel that gets a fatal number of votes before its receipt loses its plan, and the ranges are swept. That is safe, and costs a release by the bank.
- `complete` and its number, names after a skip, a held payment that counts as credited, the bank's horizon and its wait at a start, and the hand-over of receipts.

## The changed tests

| Tests | Verdict |
|---|---|
| The bank's markers: the snapshot's receipt, and both random tests | As strict or stricter. The operator now says `complete` untruthfully. |
| `restoring_banks` waits for the horizon to go | As strict in outcome. That it goes at once was a race. |
| The bank's feeds, and `service.rs` | They asserted the two bugs. The new ones pin the new rule exactly. |
| Bursts are filled with payments that have no reference | As strict for bursts. They no longer cover a held bill, which the tests of batches do. |
| `a_wallet_needs_no_archive_to_pay_many_bills…` leaves out the batches' cancels | As strict: a sweep has no reference, and is still counted. |
| `money.rs` waits for the archives | No assertion changed. |

The new tests with real processes were read for races, and none was found.
