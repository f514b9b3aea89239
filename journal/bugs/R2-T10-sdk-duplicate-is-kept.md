# T10. The SDK kept a payment that it had called a duplicate

Status: fixed

**Found by.** A tester of the SDK (a model).

**How it showed.** A till said `paid` and then `duplicate`. The shop refunded the first before the second had gone back, and the second payer got neither goods nor money.

**Cause.** Takings, outcomes and pay-backs each judged the sale from what had arrived, and `duplicate` was only a forecast.

**Fix.** All three go through `judge`, in `sdk/typescript/src/till/sale.ts`, which is [the Rust till's judgement](../wallets/one-judgement-of-a-sale.md). A payment is a duplicate once it has gone back.
The SDK also honours a sale that `wallet serve` has given up, and ends a request as `unknown` if its history is lost. [Its own choices](../wallets/judging-a-sale-in-the-sdk.md) have an entry.

**Tests.** `judgement.test.ts` has the golden cases. In `sdk/typescript/test/several-tills.test.ts`: "a second payment is no duplicate while the shop has it", "a sale that `wallet serve` has given up" and "a request whose history most archives have lost".

**Cost.** A second payment holds the takings up for about a second, or for 10 s if the till with the key is off, or until an archive answers. A sale of `wallet serve` is reported only while most archives are up.
