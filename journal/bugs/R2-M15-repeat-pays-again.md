# M15. The SDK pays again when a call with no reference is repeated

Status: fixed

**Found by.** A tester of the SDK (a model).

**How it showed.** A payment with no reference timed out. Its repeat paid again if `resume` had run in between, or if an earlier repeat had timed out after the payment was confirmed.

**Cause.** The saved mark `abandoned` meant both that the caller had not heard and that no running call had taken the payment over. So it was cleared as soon as a repeat began. `resume` cleared it too, though it answers another caller.

**Fix.** Only `#handOver` clears the mark, as the last step before `pay`, `prepare`, `fate` or `cancel` gives its answer. Which running call has taken over which payment is kept apart, in memory, so two calls never share one. The journal has the same format.

**Tests.** The two tests "knows the repeat of a payment with no reference after ...", in `sdk/typescript/test/wallet.test.ts`.

**What remains.** If a program is killed between the last journal write of a call and its own use of the answer, the wallet cannot know that the answer was lost. Only a reference covers that.
