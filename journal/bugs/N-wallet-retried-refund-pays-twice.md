# A refund with no number was made twice when it was retried

Status: fixed

**Found by.** A tester of wallets and tills, from reading.

**How it showed.** `refund --amount 30` timed out, a till or a later bill finished that payment, and the same command then made a second refund of 30.

**Cause.** With no number, the wallet took an unfinished refund of that amount for a retry, and a finished one for the wish to make another. Its caller does not control which of the two it is.

**Fix.** With no number, an amount that has been refunded already is refused, in Rust and the SDK. The refusal gives the number that shows the first, and the number that makes another.
To answer with the first would have been a false success for a merchant who meant a second.

**Tests.** `a_refund_with_no_number_is_not_made_again_once_something_else_has_finished_it`, and its twin in the SDK's `state.test.ts`.
Each fails when its wallet no longer refuses the repeated amount.

**Cost.** A second refund of one amount needs its number.

**What remains.** Nothing known.
