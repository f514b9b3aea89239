# M9. A payment that was saved in time expired, and was paid back

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** The disk filled between saving a payment and saving its request's outcome. Later the request expired, and the sale went back.

**Cause.** They were two writes, the second's failure was dropped, and the next attempt used the time then.

**Fix.** The request now hears of a payment before the taking is saved, and a failure stops the till. That ends its run, so the request can no longer
expire by the clock. The SDK writes in the same order.

**Tests.** `wallet: a_payment_that_was_saved_in_time_pays_its_request_however_late_that_is_asked`,
`a_till_that_cannot_write_a_request_takes_no_payment_for_it_and_stops`; `cli:
a_timely_payment_pays_though_the_till_was_off_and_a_late_one_goes_back`; the SDK's "is paid by a payment that was saved in time, though a
crash follows at once". `storage/saved-in-time-but-expired` said BUG before, and says ok.

**Cost.** None.
