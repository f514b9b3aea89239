# M13. After a lost journal the SDK lost money, and showed money that was spent

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** The range of a payment that was never sent had no id to cancel. `balance()` gave 1,000,000 for an account with 1,000.

**Cause.** The SDK could not reclaim, and `balance` asked only the bank.

**Fix.** It sweeps as the Rust wallet does, and has `reclaim`. `balance` asks the archives and catches up, and with an empty journal refuses
if none answers. A `FileJournal` that is a copy is noticed.

**Tests.** "shows no spent money from an empty journal, and loses none that was never sent". `wallet/sdk-restore-loses-money` and
`wallet/sdk-balance-when-behind` showed the bug, and now pass.

**Cost.** `balance` waits up to a second for a frozen archive.

**What remains.** An empty journal looks like a new key's. If the only archives that answer lag or lie, its balance is too high until it
signs or `restore` is called.
