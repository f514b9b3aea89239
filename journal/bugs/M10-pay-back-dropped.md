# M10. A pay-back was dropped for good

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** In three ways: after the takings were made anew, after the documented cure for a damaged till, and after one false `too_much` from
a bank's endpoint.

**Cause.** The note of finished pay-backs was a bare count, which fitted any run of takings. The cure moved the requests aside with the takings. The
SDK threw a server's error code as its own, and its till took that one for "refunded already".

**Fix.** The notes of pay-backs and of forwarded receipts hold a mark, and count only for the takings that lead to it. The error names the `takings`
folder, and says to leave the rest. In the SDK, a server's code that is not one of the protocol's becomes `refused`, and the till reads what has gone
back from the wallet's confirmed payments, never from an error. Both tills also wait for a merchant's pending refund, which would shorten the pay-back
and might then die.

**Tests.** `cli: a_till_whose_takings_are_damaged_and_made_anew_keeps_its_requests_and_skips_no_pay_back`; the SDK's "drops no pay-back for a server's
error, which cannot pass for the SDK's own". `wallet/pay-back-skipped`, `storage/damaged-till-keeps-a-duplicate` and
`wallet/sdk-bank-cancels-pay-back` said BUG before, and say ok. Two of them now pay the request's whole reference. Without the wait for a pending refund,
`a_pay_back_of_all_that_is_left_waits_for_an_unfinished_refund` fails, as does its twin in the SDK's `state.test.ts`.

**Cost.** A server's new error code reaches the SDK's callers only in `members` until it is listed in `http.ts`.
