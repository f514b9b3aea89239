# The last fixes, and the last changed tests

A tester tried to break the last fixes to tills, archives and gateways. All runs had six validators, on a very busy machine.

## Found

**With one archive down, and the other restarted since, neither till paid back to another bank.** The ready archive said that it might lack amendments, and the
till took that for no answer. The money went back when the second archive returned. It showed in 2 of 2 runs in Rust and 1 of 1 in the SDK, and not without the
restart. The script is `wallet/one-archive-away-stops-pay-backs`. A fix has followed, which this tester read and did not run.

**A suspension still keeps a request open, if the half-stamped payment has the right payee and amount.** The request was open 45 s after its expiry, and another
customer's late payment was not back, in 2 of 2 runs. With no suspension it was paid. With a wrong amount or another payee it now expires.
The script is `wallet/suspension-keeps-a-request-open`.

## Held

Each of these ran once.

- **Reopened requests.** A shop with three sales and six late or duplicate payments lost its folder three times, twice to a backup and once to its key. It reopened
  the labels in a random order while its till was killed by chance, and refunded one payment in part and one in full by hand. No outcome changed, exactly each
  extra payment's amount went back, and no sale did.
- **`doubtful`.** Four accounts were opened while 32 payments came and went back, and the bank was killed during two of the openings. What a new till called
  `unrequested` added up to each limit exactly, and included all that a running till had called so. `paid_back_until` was the same after the bank lost its data folder.
- **The search.** A till that was off found a timely payment after both archives were restarted, lost their indexes, or lost their disks, the last also with a
  validator down. The three kinds of search gave the right counts in pages of one.
- **A gateway's readiness.** With two validators paused, idle gateways were not ready after 3.7 s. They were ready within a second of a quorum's return, with or
  without traffic, and stayed so. A keep that had waited for 18 s was confirmed at once.
- **The first scripts** all passed: `promises/cut-off-gateways`, `reader/liars-unlinked-votes-stop-resending`, `reader/forged-copies-stall-an-archive`,
  `storage/stop-during-the-start-aborts` (412 stops), `storage/lying-archive-makes-a-hole` (also with `--no-option`), `money/skip-with-a-validator-away`, and in `wallet`
  `paid-in-time-but-expired`, `keeps-outrun-a-slow-quorum`, `refund-from-a-backup`, `slow-archives-stop-pay-backs` and `reopened-request-returns-nothing --sdk`.

The audit's return to an archive for pruned records, and the explorer's changes, were only read.

## Changed tests

These were read, not run.

| Change | As strict as before? |
|---|---|
| Two tests of keeps in `copies.rs` let their clock advance, and the SDK's `released` takes a time | Yes in what they assert. But the random test now steps 60 s, so it seldom meets a keep that still awaits its receipt. Only examples cover that. |
| `money/randomised` makes a lost mirror's folder again | Yes. Its contents are still lost, and the judge is the same. |
| `refill.rs`: no skip on another archive's word | It demands the opposite of the old test, rightly, and makes the old assertions once the validator is back. The old case is a listed open bug. On a slow machine its 3 s wait shows less. |
| `refill.rs` for amendments, `markers.rs` for `paid_back_until`, and the tests of the narrow search | Yes. They only add assertions, or follow a signature. |
| `greedy.rs`: forgeries leave at their review, or never enter | Yes. Two tests no longer get a checkpoint first, and one of them had been expected to fail. |
| `greedy.rs`: a double voter's copies | Yes. It counts the copies directly. The queue's length is now asserted later, after a wait. |
| The wallet's `liars/requests.rs` and examples in `copies.rs`, and the SDK's `outcome` and `state` tests | Yes. Four that were expected to fail now pass, and every count of timely votes has an exact outcome. What was deleted went with its mechanism. One rule is looser by design: a restored till no longer waits for every archive before it proposes an expiry. |
| The two deleted models, and `a_payment_is_never_both_kept_and_paid_back` | **Only in part.** The new random test demands one answer under all its faults, which is more. But it covers only the Rust wallet's keeps. No random unit test now checks that a sale never goes back and that all else does, and the SDK has no random test of keeps. The wallet no longer refuses to pay back a kept sale, so that rests on the till, its examples and `money/randomised`. |

## Leads

- A link's `owes_since` is cleared only by an answer. If validators reject a bundle, and too few to end it, an idle gateway may stay not ready until its next payment.
- The archive's index has new rows, and no version was seen in it. On an index from before, a narrow search may list nothing. The changelog promises no migration.
