# A debtor that could not be read passed for an unknown one

- **Found by:** a tester of the clients (a model).
- **How it showed:** another account's IBAN was paid from this wallet if its proxy conflicted or was mistyped.
- **Cause:** `Group::check` took every error for "not in the directory".
- **Fix:** `CashAccount::known` tells the two apart.
- **Test:** `a_debtor_that_cannot_be_read_is_not_taken_for_an_unknown_one`.
