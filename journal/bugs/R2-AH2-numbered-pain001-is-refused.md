# A pain.001 that is numbered with 16 digits is refused every tenth run

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

- **Found by:** a tester of the clients (a model). [The fix of AB3](R2-AB3-two-spellings-in-one-file.md) brought it.
- **How it showed:** A standing order has one payee, one amount and a counter of 16 digits. Each tenth is refused as another spelling of an earlier one. So is `INV 100` beside the same with a Greek suffix. And 20,000 rows with one payee and amount, a `?` and no digit take over 40 s to check.
- **Cause:** A spreadsheet rounds such numbers to 15 digits, and a pain.001's own numbers are excused only within one file.
- **Open,** and not tried for lack of time. The refusal names its cause, and a word before the reference ends it. The fix of AB3 stays, since paying twice is worse.
- **Test:** `open-bugs/numbered-pain001-is-refused.py`.
