# A whole refund left the price with the shop

- **Found by:** a tester of the tills (a model).
- **How it showed:** A sale was paid twice while no till ran, and was refunded in full by its label. The other payment became the sale, and stayed.
- **Cause:** The refund was signed while the shop still had the duplicate.
- **Fix:** The duplicate goes back first. See [the rule](../wallets/what-a-label-refunds.md).
- **Test:** `a_refund_by_the_label_first_returns_a_duplicate_though_no_till_runs`, and "two, both held" in `vectors/refunds.jsonl`.
- **Cost:** The refund waits for one more payment, and is refused while the duplicate cannot go back.
