# A repeat with no reference was `not_signed` after the upgrade

Status: fixed

**Found by.** A tester of the wallet's fixes (a model).

**How it showed.** With no archive in reach, `pay` said so while it waited on its own pending payment of format 1, which was confirmed.

**Cause.** Both wallets took a bill with no reference to be unpaid without looking.

**Fix.** `Payer::standing` and the SDK's `conclude` name the payment that the bill repeats.

**Tests.** `a_repeat_with_no_reference_finishes…` in `crates/payer/tests`, and "is not paid again if it had no reference, and was pending at the upgrade" in `sdk/typescript/test/standing.test.ts`.
