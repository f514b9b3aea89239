# A hung archive delays the SDK's first payment to an added bank

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** With one archive paused, that payment took 2.1 to 2.4 s.

**Cause.** The SDK waited for every archive's amendments, although the first had proved the one that it needed. The Rust wallet stops at the first.

**Fix.** The SDK stops as soon as the two banks clear.

**Tests.** The SDK's "learns of an added bank by itself, and signs nothing for one that is not" now ends with this case. The script is `wallet/sdk-added-bank-waits`.

**Cost.** An archive that lags can prove a resumption while a slower one knows of a later suspension. The validators then refuse the payment, as they do the Rust wallet's.
Both have [since](N-wallet-stale-archive-hides-a-suspension.md) come to wait 0.4 s for the others.
