# After a skip of lost history, no wallet got a checked answer again

Status: fixed

**Found by.** A tester of the wallet's fixes (a model).

**How it showed.** The SDK's `balance` and `restore` threw, a shop's report was 503, and every refusal was `unknown`, even for a new account.

**Cause.** The fixes for M3, KW5 and KW10 took every horizon for one that passes. A skip's never does.

**Fix.** An archive with a horizon counts if its status shows a skip that reaches that far, and the wallet has proofs for as many points as the bank knows to be settled. The SDK's `balance` no longer throws for a bank's horizon that an archive's skip covers. The search for pay-backs ignores a horizon before the payment's date.
Ignoring any old horizon would have been simpler, but a new device would then call a bill unpaid that was paid in the lost part.

**Tests.** `crates/wallet/tests/liars/skips.rs`, and "counts an archive that has skipped…" in `sdk/typescript/test/standing.test.ts`. The bank's horizon was checked only by the tester's script.

**What it costs.** After a skip, each list takes two more requests for each archive. A frozen account, or one whose bank is down, still gets `unknown`. So does another amount for a bill that was paid before the horizon, since its pay-back may be lost. A payment that the bank never heard of either cannot be known.
