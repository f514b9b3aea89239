# Thousands were read as three decimals

- **Found by:** a tester of the clients (a model).
- **How it showed:** in a currency of three decimals, `1,250` was paid as 1.250.
- **Cause:** only currencies with fewer decimals refused it.
- **Fix:** `1,250` is always refused. `1.250` is how such a currency is printed, so it is refused only if another row has a decimal comma, or full stops between thousands.
- **Test:** `thousands_do_not_pass_for_three_decimals`.
