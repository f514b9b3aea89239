# An SDK wallet with a fast clock paid a repeat again

Status: fixed

**Found by.** A tester of the wallet's fixes (a model).

**How it showed.** A phone was two hours fast. After a kill and `resume`, the repeat of a call with no reference paid again.

**Cause.** At opening, the wallet forgot the payment as over an hour old, by the uncorrected clock.

**Fix.** Opening reads no clock. It forgets such a payment only once another, dated an hour later, is confirmed.

**Tests.** "a restart with a fast clock…" in `sdk/typescript/test/payer.test.ts`.
