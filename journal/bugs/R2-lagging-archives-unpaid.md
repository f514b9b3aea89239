# Archives that lag by under 10 s let a paid bill be called unpaid

Status: open

**Found by.** A tester of the wallet's fixes (a model).

**How it showed.** With the archives cut off for 5 s, a second device said `expired` of a request that had been paid.

**Cause.** Wallets ignore `caught_up_to`, and an archive admits to being behind only after 10 s.

**Fix.** None yet, and none was built. Asking for a recent `caught_up_to` would make every refusal `unknown` as soon as validators lack a quorum. A better rule may be to count an archive only if it has recent heads of 2β + 1 logs, since one of those has an honest yes for any final payment.

**Tests.** `open-bugs/lagging-archives-call-a-paid-bill-unpaid.py`, which is expected to fail.
