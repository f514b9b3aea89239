# Other bills were refused as respellings

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

**Found by** a tester of the batch's fixes (a model).

**How it showed.** A file was refused for `4711Z` after `4711T`, `815` after `815-0`, or `2026-11-001` after `2026-11`. A restored wallet refused a pain.001 with `rent 10` after `rent 1`.

**Cause.** The fix of Y2 took `T` and `Z` for separators anywhere, dropped any last zeros, and wrote a month as three numbers. Its rules and M18's also ran on a pain.001.

**Fix.** Those letters separate only in a time, and zeros go only from a time or from decimals. A month equals only a real first day. Neither rule runs on a pain.001.

**Test.** `another_bill_with_the_same_digits_is_no_precedent` in `crates/paperwork`.
