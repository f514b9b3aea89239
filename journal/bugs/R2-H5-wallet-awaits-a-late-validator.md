# A restored wallet paid nothing while one validator had not upgraded

**Found by** a tester of the operator's tools (a model).

**How it showed.** The account had a held payment that this copy did not know. Every bill gave `not_signed`, and `wallet restore` hung.

**Cause.** The wallet took that payment's terms from its status, which an archive withholds while a missing log could decide it.

**Fix.** Wallets in both languages take the terms from the payment's endorsement, which archives give at any time.

**Test.** `test_a_restored_wallet_pays_other_bills_while_a_validator_is_late` in `upgrade/test_mishaps.py`.

**Cost.** One more request for each unsettled payment.
