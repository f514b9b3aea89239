# A payment that was signed under a fast clock held up the wallet until its date

Status: partly fixed

**Found by.** A tester of wallets and tills.

**How it showed.** A till ran for 12 s with its clock a day fast, and paid back a wrong cent. With the clock right again, its requests stayed open and the shop could pay no bill (`wallet/pay-back-of-a-fast-clock`).

**Cause.** Validators refuse such a payment until its date, and every later bill and keep waits for its votes. [Only cancels gave way](N-till-keep-of-a-fast-clock.md).

**Fix.** When a bill, refund or pay-back with such a date is in the way, the wallet signs it again with a right one, in Rust and the SDK. The two are rivals with one payee, amount and reference, so no clock decides where the money goes.
A rival could split the vote if it is the present clock that is wrong. So the wallet first cancels one free point, and goes on only if the timestamp of that receipt shows the payment to be early.

**Tests.** `a_payment_of_a_fast_clock_is_signed_again_once_the_validators_show_that_it_is_early`, `a_clock_that_is_slow_now_gives_no_payment_a_rival` and `one_with_no_reference_is_left_to_its_payer`,
their twins in the SDK's `state.test.ts`, one test in its `checkout.test.ts`, and the script.

**Cost.** Two round trips, once. The payment has a new id, and the first is listed as dead.

**What remains.** A payment with no reference still holds up the wallet until its payer cancels it, and the wallet now says why (`wallet/unnamed-payment-of-a-fast-clock`). If it were signed again, whoever
has its id would see it dead and pay once more. If it were cancelled unasked, a clock would have decided that it is not paid.
A payment that holds up nothing waits for its date, or for `wallet reclaim`.
