# The checkout example missed a refund from another device

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** The page went on saying "Paid, and final" after a full refund.

**Cause.** It asked for the outcome once.

**Fix.** It asks each second, for as long as it shows the sale.

**Tests.** The last part of `explorer/test/checkout.test.ts`.

**Cost.** One question a second to each archive.
