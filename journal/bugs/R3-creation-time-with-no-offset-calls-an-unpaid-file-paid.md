# A second pain.001 with no offset is called paid

- **Found by:** a tester of the batch guard (a model).
- **How it showed:** It had the first one's ids and amounts, paid nobody, and was reported as `ACSC`.
- **Cause:** A time with no offset was read at UTC+14, so any payment of the last 14 hours seemed later.
- **Fix:** By [the rule](../wallets/whose-payment-it-is.md), the wallet notes which file had each bill. Without a note, the time is read as local.
- **Test:** `a_payment_counts_for_the_file_that_made_it…` in `crates/cli/src/commands/batch/sightings.rs`.
- **Cost:** 40 bytes in the wallet for each dated row. Without notes, a rerun west of the file's writer may need `--same-bills`.
