# A stale archive hid a later suspension from a wallet

Status: fixed

**Found by.** A tester of the fixes to archives, by reading.

**How it showed.** A wallet knew that its bank was suspended. One archive proved a resumption, and another, 0.1 s later, a second suspension. Both wallets signed a payment that no validator stamps.

**Cause.** They [stopped at the first answer](N-sdk-added-bank-waits.md) that let the banks clear.

**Fix.** The other archives then get 0.4 s.

**Tests.** `wallet/stale-archive-hides-a-suspension`, also with `--sdk`, and a test of that name in each wallet.

**Cost.** While an archive hangs, the first payment after a resumption or to an added bank takes 0.4 s longer.

**What remains.** No wait can prove that there is no later amendment. A payment that is signed without it waits like any that was on its way, and can be cancelled.
