# A sale's refund was answered with its duplicate's

- **Found by:** a tester of the tills (a model).
- **How it showed:** The shop gave a duplicate back by hand. The sale's refund 1 was then `confirmed`, and the buyer got nothing.
- **Cause:** Any payment's pay-back with that number passed for the sale's refund.
- **Fix:** The label is refused with `paid_twice`. See [the rule](../wallets/what-a-label-refunds.md).
- **Test:** "two, the second refunded in full" in `vectors/refunds.jsonl`.
- **Cost:** That sale must be refunded by its payment's id.
