# A refund by the label took a bank's return for its own

- **Found by:** a tester of the tills (a model).
- **How it showed:** The bank returned the first payment, and the sale was paid again. Refund 1 got `too_much`.
- **Cause:** The till looked for the number without asking who had signed.
- **Fix:** A payment that the bank has returned in full is set aside, and numbers play no part. See [the rule](../wallets/what-a-label-refunds.md).
- **Test:** "two, the first returned by the bank" in `vectors/refunds.jsonl`.
- **Cost:** None.
