# A file that is made again with other references and amounts pays twice

- **Found by:** a reader of the documents (a model).
- **How it showed:** A payroll was exported again within five days, reworded and corrected. Each row whose amount differed was paid again.
- **Cause:** The guard compared payee and amount.
- **Fix:** By [the guard](../wallets/rows-under-other-names.md), a file that looks made again as a whole has every row refused whose payee was paid lately. **Still open** for a file of one or two payees whose amounts all differ.
- **Test:** `a_file_that_is_made_again_with_other_amounts_too_is_known_by_its_payees` in `crates/paperwork/tests/batches.rs`.
- **Cost:** A bonus within five days of the wages needs `--new-since`.
