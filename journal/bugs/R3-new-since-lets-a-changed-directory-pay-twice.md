# With `--new-since`, a changed directory pays a file twice

- **Found by:** a tester of the batch guard (a model).
- **How it showed:** A paid file grew, and was run with the advised time. After the directory changed, the same command paid its first wage again.
- **Cause:** The option hid all earlier payments, even from the rule that holds at any age.
- **Fix:** By [the rule](../wallets/whose-payment-it-is.md), it only says which payments are recent.
- **Test:** `no_spelling_age_or_option_lets_a_changed_directory_pay_a_row_again` in `crates/paperwork/tests/batches.rs`.
- **Cost:** Two files with one reference and amount for different IBANs need different references, or addresses.
