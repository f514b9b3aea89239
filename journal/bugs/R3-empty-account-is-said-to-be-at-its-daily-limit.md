# An empty account is said to be at its daily limit

- **Found by:** a tester who recorded requests under faults (a model).
- **How it showed:** An account with 2.00 and an unused limit of 1,000.00 got `daily_limit` for a bill of 50.00.
- **Cause:** Any shortfall was blamed on the limit if there was one.
- **Fix:** The limit is named only if the allowance is lower than the account's money would make it: `AccountState::withholds_money`, and the same in the SDK.
- **Test:** `a_bill_is_refused_for_the_daily_limit_only_if_that_stops_it` end to end.
- **Cost:** None.
