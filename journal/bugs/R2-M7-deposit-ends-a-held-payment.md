# A deposit ended a payment that a late validator then confirmed

**Found by** a tester of the operator's tools (a model).

**How it showed.** Format 1 was closed without one validator, whose log had a payment's fifth vote. The operator gave the held amount back, and the wallet paid the bill again.
Once that validator upgraded, both payments were settled.

**Cause.** The bank took that deposit at any time, and the wallet took it as proof of death.

**Fix.** The bank asks the archives first. It answers 503 while most of them cannot say where the payment stands, which they cannot while a missing log could confirm it, and 409 once it is confirmed.
Wallets in both languages make the same check for themselves, since the first release of format 2 has taken such deposits. A restored wallet must now know every unsettled payment, held or not.

**Test.** `test_nothing_ends_a_payment_that_a_late_validator_could_confirm` in `upgrade/test_mishaps.py`. `neither_a_sum_nor_a_deposit_ends_a_payment` in `crates/payer/tests/decisions`.

**Cost.** If that validator never upgrades, the bill is refused for good. The operator can still give the money back under another name, at the bank's own risk.
