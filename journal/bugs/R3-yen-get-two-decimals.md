# The yen gets two decimals

- **Found by:** a tester who followed the manual (a model).
- **How it showed:** With `--currency JPY`, a deposit of 5000 was 50.00 JPY in a camt.053.
- **Cause:** `--decimals` had the default 2, whatever the currency.
- **Fix:** The default is that of ISO 4217, from the crate `iso_currency`. A code that has none there is refused without `--decimals`, but for XTS, the code for tests.
- **Test:** `a_currency_has_the_decimals_of_iso_4217_unless_told` in `crates/cli/src/commands/network.rs`.
- **Cost:** Whoever assembles an existing network of such a currency again must give `--decimals 2`.
