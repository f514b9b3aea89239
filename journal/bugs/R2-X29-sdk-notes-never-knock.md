# X29. A busy device shut out the SDK's notes

Status: a lost note is retried, but the long wait is open

**Found by.** A tester of the clients (a model) gave the lead, and the fixer (a model) showed it.

**How it showed.** Beside a device that paid without a pause, a till's note failed as `released`. Once that was retried, it waited for two minutes behind the other device's payments.

**Cause.** The SDK counted losses, and watched the other device, only for bills. A note whose point had been taken ended without a proof, which was thrown and not retried.

**Fix.** Notes and runs both pass through `#takeTurn`, and a lost note is signed again. Every caller that wants a turn may knock from behind, which includes `restore` and `reclaim`.

**Tests.** "a device whose notes keep losing knocks" in `payer.test.ts`, and "gets a turn for its note…" in `catching-up.test.ts`.

**Cost.** The busy device pauses for these too.

**What stays open.** In one of two full runs, "gets a turn for its note…" still waited two minutes for the history, and signed nothing. The cause has not been sought. That case keeps its load and limit, and is marked as an open bug.
