# An SDK outcome showed nothing returned after a quick refund

Partly superseded: an outcome [does not ask about a payment that is made while its caller waits](../wallets/a-sale-asks-nothing.md).

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** Within 2 s of a payment, a terminal's `outcome` had `returned` 0, though another device's refund was final.

**Cause.** The till did not ask about so young a payment. When it did ask, it believed archives that were behind or had lost history.

**Fix.** `outcome` always asks. It says 0 only on the word of a majority that have caught up to within 2 s, and have no hole there.

**Tests.** In `sdk/typescript/test/several-tills.test.ts`: "an outcome says that nothing has gone back only on the word of archives that can know", and "a taking does not pass for new".

**Cost.** One round trip for each paid outcome: about 6 ms on one machine, in a single reading. With most archives paused it took 1 s, and with no quorum 3 s, and `returned` was null. Of two archives, both must answer.
