# The SDK's README shipped a refunded sale

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** With the archives down, its line `!outcome.returned` shipped a sale that had been refunded in full.

**Cause.** `returned` was null, and `!null` is true. `examples/till.ts` had the same test.

**Fix.** Both require `0n`. The example reads its takings again until the archives can say.

**Tests.** In `sdk/typescript/test/several-tills.test.ts`: "the README ships only a sale", which runs the README's own line.

**Cost.** Such a shop ships nothing while most archives are down.
