# A prepared SDK bill shared its payment with another bill

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** `resume` timed out while `fate` waited. An equal `pay` then took that payment over, and both calls said `confirmed`.

**Cause.** Only a call with a task held its payment against others.

**Fix.** `fate` and `cancel` hold theirs too, through `#answerWith`.

**Tests.** "leaves a prepared payment to the `fate`…" in `standing.test.ts`.

**What it costs.** Nothing.
