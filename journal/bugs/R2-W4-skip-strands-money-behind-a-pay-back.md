# After a skip, a customer lost as much as the bank had once paid back

**Found by** a tester of the operator's tools (a model).

**How it showed.** 400 had come before the account was open, and had gone back. After the restore its holder owned 1,400, and could spend 1,000.

**Cause.** A pay-back uses points that its payment had funded. The manual left that payment out, since a deposit under its id would tell tills that it is good.

**Fix.** A deposit named `went-back:` and the id stands for the payment, and is held as that would be. It counts once with the payment, in whichever order they and the pay-back turn up.
A first version counted it under `deposited`, and the real bank then failed to show the account, which subtracts `held` from `received`.

**Test.** `a_lost_payment_that_went_back_funds_just_its_pay_back…` in `crates/bank`.

**What that left.** Nobody could prove the pay-back's points. So a wallet that had never heard of it could not pay, and the bank could withdraw nothing.

**Fix.** Pay-backs lie below all else that an account pays. So once one is written off, the bank takes the points below the sum of them all as settled, and makes that the floor. The deposit funds just those points,
so a mistake of the operator's costs the holder none of its own. A written-off payment is no longer due back, or the bank would pay it again from above the floor.
The holder then runs `wallet restore --skip-lost-history`, as for any floor with no proofs. The same test now withdraws all the money.

Settling "the lowest unsettled points" would also have covered pay-backs that died, but takes the holder's points if a receipt turns up between two write-offs.

**The SDK** had no such command, so its wallet stayed blocked. `wallet.skipLostHistory()` now does the same. It refuses while a payment that it knows of is pending below the floor, which its ledger would take for dead.
A first version read the archives as `balance` does, and always failed on real processes: after a skip no list counts as whole until the floor is proved. One archive's list is enough, as in Rust.
The test is "its owner can give up the proofs below the floor…" in `payer.test.ts`. On real processes, after a real skip, the wallet then paid exactly the 1,500 that it owned.

**What stays.** If an attempt at the pay-back had died, the real one lies higher than the sum, and the account must still be moved.
