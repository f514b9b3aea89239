# M15. The SDK pays again when a call with no reference is repeated

Status: fixed

**Found by.** A tester of the SDK (a model).

**How it showed.** A payment with no reference timed out. Its repeat paid again if `resume` had run in between, or if an earlier repeat had timed out after the payment was confirmed.

**Cause.** The saved mark `abandoned` meant both that the caller had not heard and that no running call had taken the payment over. So it was cleared as soon as a repeat began. `resume` cleared it too, though it answers another caller.

**Fix.** Only `#handOver` clears the mark, as the last step before `pay`, `prepare`, `fate` or `cancel` gives its answer. Which running call has taken over which payment is kept apart, in memory, so two calls never share one.

**Tests.** The two tests "knows the repeat of a payment with no reference after ...", in `sdk/typescript/test/wallet.test.ts`.

**A kill as the call answers.** No write is atomic with the caller's use of the answer, so after a kill the wallet cannot know whether an equal bill is a repeat. Paying may double the money, and answering with the old receipt may leave a new bill unpaid.
So it refuses, as `repeated`, with the id. The journal marks such a payment `unheard` when it is signed, and clears that only after its caller has had its turn, or at `close`. That costs two short lines for each run with no references.
A program that exits in the turn of its answer, without `close`, is refused too, for the hour or until it calls `fate`.

**A repeat after the upgrade.** Neither wallet counted a pending payment of format 1 among those that an equal bill may repeat. Both now do.

Those have tests in `sdk/typescript/test/standing.test.ts`, and `a_repeat_with_no_reference_finishes…` in `crates/payer/tests`.

**What the first fix broke.** A tester of the clients (a model) found that after a kill and `resume`, a new equal bill got the old receipt, and no money moved. That bill may as well be a repeat, so it is `repeated` too.
