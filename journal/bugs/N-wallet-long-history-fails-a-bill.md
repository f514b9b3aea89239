# A long history failed a new bill

Status: fixed

**Found by.** [A model that attacked the clients](../testing/attacks-keys-and-clients.md).

**How it showed.** After another device had paid 4,000 bills, an SDK wallet's next bill failed with `not_signed` after 30 s. The next attempt paid it.

**Cause.** A bill's patience ran from the call, however well the wallet was getting on. The Rust wallet and `pay` had the same fault, and by reading so had a bill behind 30 s of the wallet's own.
The SDK met it first because it was slow: for each receipt it checked every vote, synced two lines of its journal, and later asked every archive about it.

**Fix.** Patience starts anew with each receipt, unless the bill waits for its bank. No liar can stretch that, since only a proof that verifies and is news counts.
A signal, `paid_within` and an explicit `--timeout-s` still bound the whole wait. The SDK now checks and saves the votes of consecutive receipts once, and Rust skips those that another archive has just shown.

| A new SDK wallet pays after 4,000, on real processes and a busy machine | New | Old | New |
|---|---|---|---|
| 6 validators | 2.6 s | 41.7 s, with a journal of 8.5 MB against 3.6 | 2.3 s |
| 50 validators | 13.7 s | `not_signed`, with 1,166 read | 13.3 s |

**Tests.** `keeps a bill waiting for as long as receipts come, and no longer` and its neighbours in the SDK, and `a_bill_waits_for_as_long_as_another_devices_receipts_come`.
The first draft of the last passed without the fix, because its own loop of time-outs kept restarting the wallet's timer.

**Cost.** With no time-out of its own, a bill waits for as long as another device pays faster than this one reads.

**What remains.** Each archive still sends every receipt with all its votes, so the time still grows with the validators. Parcels would cure that, but need a new route. A bill with a deadline can still run out of time while the wallet reads.
