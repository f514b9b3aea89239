# After a skip, a customer lost as much as the bank had once paid back

**Found by** a tester of the operator's tools (a model).

**How it showed.** 400 had come before the account was open, and had gone back. After the restore its holder owned 1,400, and could spend 1,000.

**Cause.** A pay-back uses points that its payment had funded. The manual left that payment out, since a deposit under its id would tell tills that it is good.

**Fix.** A deposit named `went-back:` and the id stands for the payment, and is held as that would be. It counts once with the payment, in whichever order they and the pay-back turn up.
A first version counted it under `deposited`, and the real bank then failed to show the account, which subtracts `held` from `received`.

**Test.** `a_lost_payment_that_went_back_funds_just_its_pay_back…` in `crates/bank`.

**Still open.** A wallet that never heard of the pay-back cannot sign above its points: `lost-pay-back-blocks-a-wallet-that-never-saw-it`. The operator must move the money to a new account.
The bank could raise the floor over those points, but only on its operator's word, where a floor now needs receipts. That was not built.
