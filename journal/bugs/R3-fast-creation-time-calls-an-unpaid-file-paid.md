# A second pain.001 from a fast clock is called paid

- **Found by:** a tester of the batch guard (a model).
- **How it showed:** Its `CreDtTm` was a minute ahead. It paid nobody, and was reported as `ACSC`.
- **Cause:** A time over 30 s ahead was dropped, so a payment of any age passed.
- **Fix:** By [the rule](../wallets/whose-payment-it-is.md), the wallet notes which file had each bill, and no time is dropped.
- **Test:** `a_payment_counts_for_the_file_that_made_it…` in `crates/cli/src/commands/batch/sightings.rs`.
- **Cost:** Without notes, a rerun of such a file needs `--same-bills`.
