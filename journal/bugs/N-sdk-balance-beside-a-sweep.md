# The SDK's balance was 0 while its sweep had no votes

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** An application was killed with payments in flight. After its restart, up to 28 of 30 calls of `balance` gave 0 for 999,970, with no `horizon`.

**Cause.** [An earlier fix](N-sdk-balance-during-a-sweep.md) waited for a sweep before it was signed and after it had its votes, but not in between.

**Fix.** `balance` also waits while any cancel is pending. The Rust wallet reports that money as `in_flight`.

**Tests.** "gives no balance that lacks a cancel which has no votes yet" and `wallet/sdk-balance-beside-a-sweep`.

**Cost.** With a cancel or a till's keep pending and no quorum, `balance` throws `NotSigned`, where it gave too low a number.
