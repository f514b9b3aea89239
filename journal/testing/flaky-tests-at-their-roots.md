# Three tests that failed now and then, and their causes

A model that wrote none of this code traced them. No test's limit, seed or workload was changed.

## The example wallet's gap

**How it showed.** `test_a_gap_that_ends_beyond_a_daily_limit_is_cancelled` once timed out at the point 23,720 of 50,000. That is 1,130 steps of 21 points in 120 s, or one every 106 ms.

**The cause.** It was no race against the time-out: the wallet should never take those steps. The bank cancels the whole gap at once, but only after the line has stood still for 100 to 200 ms.
So [the protocol has a wallet rest](../bugs/R2-X23-knock-beyond-a-daily-limit.md) for a second after every 16 steps. The Rust wallet and the SDK do, and each has a test of it. The example did not, so the bank got its turn only when a step happened to be slow.

| The wallet's pauses | Without the rest | With it |
|---|---|---|
| As they are | Paid after 6 and 7 steps | Paid after 5 and 13 steps |
| Halved, as if all else were quicker | **Timed out twice,** after 247 and 246 steps in 25 s | Paid twice after 16 steps, in under 3 s |

So the test was likelier to fail on a quick machine than on a slow one. The example now rests, and a test with no network pins that.

I first meant to remove the rule, by having the bank cancel beside a moving wallet. But a cancel that overlaps the wallet's next step gets no yes. The bank would have to cancel the upper half of the gap again and again, which is more machinery than the rest is.

## A spoiler that went uncaught

`a_hurried_payer_is_told_the_opposite` flips a command's exit code. The check can miss that in only one case: the command succeeded, and its payment is not among those that the recorder's gateway saw.
So the cause that [was guessed](tests-changed-with-fewer-requests.md#a-spoiler-that-went-uncaught-once) is the only possible one. A wallet whose gateway is slow pays through an archive, which may be how it came about.

But the fix of `82b76446` was in the wrong place. **The spoiler had found a hole in the check,** which excused a command that failed although its payment was in the log. The new spoiler also fell back on the first payment if none suited it,
and `a_hurried_payer_gets_no_proof` had the same dependence. The check now looks at the log too, the spoiler is as it was before, and a new one has a payment that only the log shows.

I read the other spoilers of light records for such dependence. These need something that a very slow recording might lack, and would then fail with an exception that names them. None has been seen to.

| Spoilers | Need |
|---|---|
| Those that use `a_returned_stray` | A stray payment that was sent over a second after the bank's resumption |
| Those that use `a_refund` | A refund whose command was not killed |
| `a_wallet_cancels_an_overdue_payment_that_dies_only_later` | A proof of death for a transfer |

## A bank's 503

That was the product's fault, and [is fixed there](../banks/a-poll-for-each-read.md#a-longer-wait-for-the-operator).

## What was not flaky

- `so_they_do_through_uneven_edges` runs in virtual time from a seed, so it fails only after a change. At `d450903c`, on its own seed and the next, the slowest new payment took 526 to 686 ms of the 1,000 allowed, and the backlog got 96 to 98% of the spare capacity, where 90% is required.
- The black box's self-test timed out when it was pinned to four cores, since it counted the machine's 32 and ran five networks at once. It now counts its own.
  One of those records had "a deposit is in the log 0 times" as a wrong answer. The bank had never acknowledged those deposits: the recorder notes one before it sends it, and had given up on its clients, which the same verdict reported.

## A fresh phone for each payment of an outage

`d8c0e48e` changed the workload of `real-outage`, `real-outage-kill` and `real-outage-long` after they had failed. **It is milder, and it is right about the promise.** A wallet signs only once its earlier payments have ended, so a phone that pays every 5 s
was measuring its own backlog, which the promises leave out (X29). In one way it is harsher, since each payment is its phone's first.
What those cases no longer show is a customer's second payment after an outage. `real-outages` has such phones, but its outages last only 1.5 s, so nothing measures that after a long one.

## The whole test, afterwards

Its first run, at `f8fdbb97`, shared the machine with other work and met a load of 1,000. Its second, at `e07cb9ed`, had the machine nearly to itself, and passed in 22 minutes. These failed in the first, and [were traced later](one-disk-for-all-tests.md):

| Test | Cause |
|---|---|
| `every_metric_that_is_queried_is_served` | Real. The outflow alert queried a metric that only a network with limits served. Fixed. |
| Eleven checks of the black box's own records | Probably the load, since its recorder was up to 55 s late. Not traced one by one. |
| `with_no_quorum_a_request_says_so_and_then_ends_as_its_payment_does` | **Not found.** The till never blamed the validators. It passed three times alone. |
| `a_payment_to_a_treasury_goes_back_though_its_bank_has_lost_both_disks` | A validator's port was taken as it started. **By whom was not found.** |

The archive's `behind.rs` proves little for `POST /v1/expiries`, since its request has not expired and so gets no statement from any archive. It needs one that has.
