# A second process of a bank did not take over from a busy one

**Found by** a tester of the bank (a model).

**How it shows.** The second answers 503 for as long as the first gives orders without a pause. The first goes on serving, and no answer is wrong.

**Cause.** A process starts by a payment that follows the treasury's last. It learns of that from an archive, by when the first has signed another.

**Fix.** The second need not fence the first, only make it pause. With its fourth try it *knocks*, by a revoking cancel on the treasury's line, and a process that hears a fresh knock signs no run for 3 s. The second still starts only by a payment that follows the last order.

**Tests.** `a_second_process_takes_over_from_one_that_is_never_idle` and `a_process_that_knocks_and_never_starts_makes_no_order_fail` in `crates/bank`, and `a_bank_that_is_never_idle_stops_too` on real processes.

**Cost.** Orders, freezes among them, wait 3 s at each knock. A process knocks again only when its count of tries has doubled, so one that has spent an hour reading history may wait as long again. A first process of the last release does not pause.
