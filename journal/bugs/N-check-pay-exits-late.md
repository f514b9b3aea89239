# `pay` exits after the second while an archive hangs

Status: open

**How it showed.** In six runs of [the check](../testing/check-after-second-fixes.md), `pay` exited after 1,001 to 1,074 ms while an archive hung. It had its receipt after 450 to 560 ms.
In four of them every gateway was frozen too, so it had gone to the validators.

**Cause.** [A fix](N-wallet-receipt-waits-for-next-use.md) has `pay` wait up to 500 ms for the archives to take the receipt, however long the payment took. A wallet leaves silent gateways after
400 ms, and a lying one after 600.

**Fix.** None yet. The wait could end a little before the command is a second old.

**Tests.** `promises/pay-exits-late`. On quiet cores the slowest of nine payments was shown after 500 ms, and exited after 1,011.

**Cost.** None.

**What remains.** The payment is confirmed and shown in time. Only a caller that waits for the exit waits longer.
