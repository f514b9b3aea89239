# `pay` exits after the second while an archive hangs

Status: fixed

**Found by.** The promise check.

**How it showed.** In six runs of [the check](../testing/check-after-second-fixes.md), `pay` exited after 1,001 to 1,074 ms while an archive hung. It had its receipt after 450 to 560 ms.
In four of them every gateway was frozen too, so it had gone to the validators.

**Cause.** [A fix](N-wallet-receipt-waits-for-next-use.md) has `pay` wait up to 500 ms for the archives to take the receipt, however long the payment took. A wallet leaves silent gateways after
400 ms, and a lying one after 600.

**Fix.** Once one archive has the receipt, `pay` waits for the others only until the payment is 850 ms old. Until one has it, `pay` waits its 500 ms as before, since a receipt that no archive has
may cost the payee its credit. A payment that took over a second has nothing to gain, and waits for all as before.

**Tests.** `wallet: a_caller_with_no_time_left_waits_for_one_queue_to_finish_and_not_for_one_that_hangs` fails without the fix. The script is `promises/pay-exits-late`. Before the fix, on quiet cores,
the slowest of its nine payments was shown after 500 ms, and exited after 1,011.

**Cost.** After a slow payment, an archive that is slower than another has less time. It gets the receipt from that one, or at the wallet's next use, and `pay` says so.

**What remains.** If a payment takes over 500 ms and *every* archive hangs, `pay` still exits after the second. The payment is shown in time.
