# The SDK called a bill unpaid on an old answer

Status: fixed

**Found by.** A tester of the wallet's fixes (a model).

**How it showed.** It said `not_signed` 29 s after the bill was final, with no archive in reach since.

**Cause.** `glance` took any answer since the call began, though its own question had failed.

**Fix.** It takes only an answer to a question of the last 3 s, as in Rust.

**Tests.** "does not call a bill unpaid on what the archives said long ago" in `sdk/typescript/test/standing.test.ts`.
