# A till called a payment a duplicate, and never paid it back

Status: fixed

**Found by.** A tester of the fixes to wallets, and one of the fixes to tills.

**How it showed.** A till with no mirror was put back from a backup that lacked a request, and took its two payments as unrequested. The merchant opened the label again. One payment became the sale,
and the other a duplicate that never went back (`money/reopened-request-keeps-duplicate`, `wallet/reopened-request-returns-nothing`, and most runs of `money/randomised`).

**Cause.** The queue of pay-backs had counted both as done, and nothing told it that they now had a request.

**Fix.** Before the queue passes over a payment whose reference has the form of a request's, the till saves that reference. Opening a request with such a reference first sends the queue back to its start, durably.
In Rust any process may open a request, so it changes a mark that is part of the queue's note, and a running till reads that mark every second.

**Tests.** `a_payment_that_came_before_its_lost_request_was_opened_again_goes_back`, and "pays back what came while a backup lacked it" in the SDK, each with and without a restart. They fail without the fix.

**Cost.** One small file or journal entry for each such reference. After a request is reopened in this way, the till looks at all its takings again.

**What remains.** A payment for a lost request that nobody opens again stays `unrequested`.
