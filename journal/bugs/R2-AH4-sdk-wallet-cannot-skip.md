# An SDK wallet that tried a bill before a write-off pays nothing

*Superseded: [wallets no longer skip lost history](../wallets/no-skips.md).*

- **Found by:** a tester of the clients (a model).
- **How it showed:** As [AE5](R2-AE5-bill-before-a-write-off.md), but `skipLostHistory()` refuses, and every other bill waits. A new journal with the same key skips and pays.
- **Cause:** The SDK's ledger would take a pending payment below a skip for dead, so it refuses the skip.
- **Open,** and not tried for lack of time.
- **Test:** `open-bugs/sdk-wallet-that-had-tried-cannot-skip.py`.
