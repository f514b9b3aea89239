# N. Accepting a receipt hung for ever once the till had stopped

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** A new test of a till that cannot write hung on a busy machine.

**Cause.** `Till::accept` kept the error of a failed send, which held the channel that it then waited on.

**Fix.** The error is dropped, so the wait ends with the reason why the till stopped.

**Tests.** `wallet: a_till_that_cannot_write_a_request_takes_no_payment_for_it_and_stops` accepts twice.
It fails when the error is kept, because `accept` does not return.

**Cost.** None.
