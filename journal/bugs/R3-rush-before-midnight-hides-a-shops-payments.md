# A rush before midnight hides a shop's payments

- **Found by:** a tester of limits (a model).
- **How it showed:** After 60,000 payments in the last half minute of a day, `wallet list --since` the next day listed nothing. A busy shop's payroll also stayed `pending` if its archives were at different distances.
- **Cause:** A page with nothing from the wanted time counted as idle, and 100 of those as a lie. And once one archive had finished, the others got 3 s however well they were going.
- **Fix:** A page is idle only if it ends with no new payment to the account. A slower archive is waited for while it turns pages, up to twice as many as the longest list that has ended.
- **Test:** `an_incoming_list_is_whole_only_if_it_is_fresh_and_ends_however_long_the_rush_before_it` in `crates/wallet/tests/liars/polls.rs`.
- **Cost:** A liar can hold a list up for longer, but only while the honest archives are no majority.
