# `status` passed while no wallet could pay

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** the only bank's key had been replaced, and `status` exited with 0.
- **Cause:** a bank that answers wallets counted as serving them, though its allowances were void.
- **Fix:** a bank that says that its key has been replaced does not count.
- **Test:** `status_fails_while_the_only_bank_has_a_replaced_key`.
