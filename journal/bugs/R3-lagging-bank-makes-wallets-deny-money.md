# A lagging bank makes wallets deny money

- **Found by:** a tester who recorded requests under faults (a model).
- **How it showed:** A bank was cut off, and said so with a `horizon`. All three wallets said `insufficient` to accounts that had owned the money for 12 s.
- **Cause:** The refusal needed an answer to a fresh question, and ignored what the answer said of itself.
- **Fix:** With a horizon the wallet asks again for 6 s, and then says that the bank is catching up, and how much can be spent at least. A pay-back in Rust is told at once, since its till holds the wallet meanwhile.
- **Test:** `money_is_said_to_be_lacking_only_by_a_bank_that_lacks_no_credit` in `crates/payer/tests/decisions/bills.rs`, and its like in `payer.test.ts`.
- **Cost:** At a bank that has skipped lost history, and so always has a horizon, no bill is ever `insufficient`.
