# A pain.001 from a fast clock is refused when it is run again

- **Found by:** a tester of the batch guard (a model).
- **How it showed:** Its `CreDtTm` was 40 s ahead. It was paid, and 12 s later refused with the advice to give it new references.
- **Cause:** The time was ignored on the first run and believed on the second.
- **Fix:** By [the rule](../wallets/whose-payment-it-is.md), a payment counts if the wallet had the file before it.
- **Test:** `a_payment_counts_for_the_file_that_made_it…` in `crates/cli/src/commands/batch/sightings.rs`.
- **Cost:** None. The command no longer waits for a `CreDtTm`.
