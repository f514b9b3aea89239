# Withdrawals used up a customer's daily limit

- **Found by:** a tester of the bank (a model).
- **How it showed:** after two withdrawals of the daily limit, a customer who had paid nothing could spend one cent.
- **Cause:** the bank paces the points that allowances add, and charged those that only replaced what it had withdrawn itself.
- **Fix:** what counts as given rises by each withdrawal, so the holder has as many points before it as it had. Returns, and the cancels of a contested withdrawal, still count, since other banks' payments or the holder's own may have had yeses there.
- **Test:** `withdrawals_cost_the_holder_nothing_and_give_it_no_more_to_split`.
- **Cost:** 16 bytes of memory for each paced account.
