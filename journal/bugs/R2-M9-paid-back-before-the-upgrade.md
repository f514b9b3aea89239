# A till took a payment that had gone back before the upgrade

**Found by** a tester of the operator's tools (a model).

**How it showed.** Format 1 paid back a payment to an account that was not open. Opened after the upgrade, that account's till showed the payment as received. The bank also took a deposit under its id.

**Cause.** The opening orders said nothing of accounts that were not open.

**Fix.** An upgraded bank gives every new account a `paid_back_until` that covers all of format 1, and credits no payment of that format to an account which does not date from it.
That needs nothing from `migrate`, so it holds for banks that are upgraded already. The orders also name each payment that went back, and no deposit may stand for one.

**Test.** `test_an_account_that_is_opened_later_has_nothing_that_went_back` in `upgrade/test_mishaps.py`.

**Cost.** A new account's till asks the bank about a few more payments. An account that the first release of format 2 opened keeps the `paid_back_until` that it was given.
