# H14. `BankOperator` gave up at a bank's restart

Status: fixed

**Found by.** A tester of the SDK (a model).

**How it showed.** A deposit threw `unreachable` after 2 s, and took effect all the same.

**Cause.** Only `catching_up` was repeated.

**Fix.** Every error that says a retry can help is repeated, for the same minute.

**Tests.** In `sdk/typescript/test/several-tills.test.ts`: "an operator repeats an order while its bank restarts".

**Cost.** A wrong address takes a minute to report.
