# X29. A busy device shut out the SDK's notes

Status: fixed

**Found by.** A tester of the clients (a model) gave the lead, and the fixer (a model) showed it.

**How it showed.** Beside a device that paid without a pause, a till's note failed as `released`. Once that was retried, it waited for two minutes behind the other device's payments.

**Cause.** The SDK counted losses, and watched the other device, only for bills. A note whose point had been taken ended without a proof, which was thrown and not retried.

**Fix.** Notes and runs both pass through `#takeTurn`, and a lost note is signed again. Every caller that wants a turn may knock from behind, which includes `restore` and `reclaim`.

**Tests.** "a device whose notes keep losing knocks" in `payer.test.ts`, and "gets a turn for its note…" in `catching-up.test.ts`.

**Cost.** The busy device pauses for these too.

## Knocks that always came too late

In about one run of three, "gets a turn for its note…" still waited for two minutes.

**Cause.** A knock lay ahead by twice what the other device was seen to spend during the last lost try. A note that loses learns only of the one payment that beat it, and is signed again at once.
So a trace showed knock after knock lying 2 points ahead, while the other device was 5 to 15 points on. Nothing learned from a miss.

**Fix.** If the other device spent the last knock's point, the next lies twice as far ahead. Both kinds of knock are placed by `#aimBeyond`.
Before, 12 notes took up to 35 s, and 5 took over 10 s. Afterwards 30 took 4 to 9 s. The full two minutes did not show in those 12.

**Test.** "a knock lies twice as far ahead…" in `payer.test.ts`.

**A lead.** The Rust wallet places its first knock by the old rule. Nobody has seen it shut out in this way, and that was not tried.
