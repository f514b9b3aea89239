# Z7. A courier's backlog waited with room to spare

Status: partly fixed

**How it showed.** After an outage, gateways refused nothing while 140,000 payments sat in the courier, whose timers ran up to 11 s late.

**Cause.** The courier tried to send its whole backlog whenever it was due, and its only back-pressure was that the task which kept time starved. Each
release of its lock also handed that to a sleeping thread, which on a busy machine left it idle for milliseconds.

**Fix.** The backlog has a congestion window in the courier: 512 copies, and more while their verified receipts come within 300 ms. The rest wait their turn
and cost nothing. The lock is released in the ordinary way, and the table of payments holds pointers, so that growing it is quick.

**Tests.** `wallet: a_backlog_leaves_only_as_its_copies_are_answered_and_a_new_payment_does_not_wait_for_it` and
`a_gateway_that_keeps_the_backlog_s_copies_does_not_stop_the_rest`. They have not been run without the fix.

**Cost.** On a path that takes over 300 ms when it is empty, a courier's backlog drains at only 512 payments a round trip. A payment whose votes were cast
just before an outage can wait until validators have forgotten them, and its receipt then comes from an archive.

**What remains.** `overload/courier-timers-starve` still fails. The old and the new code [ran in turn on a quiet machine](../../docs/performance.md#what-the-correctness-fixes-cost), with the
script's 24,000 a second but on 24 cores instead of ten, since these had no IFMA. Every control passed. Of a backlog of about 188,000, the old code had 160,000, 155,000 and 149,000 left after 14 s,
and the new 145,000, 129,000 and 147,000, where the script allows a quarter. The last receipt came in second 32, 30 and 31, and now in 29, 27 and 28. The new code's best seconds confirmed
36,000 to 42,000, with 21,000 due in each. It was not established whether the courier or the cores held the backlog back.
