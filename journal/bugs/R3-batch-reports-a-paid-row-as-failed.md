# A batch reports a paid row as failed

- **Found by:** a tester of the clients (a model).
- **How it showed:** A second device could not reach the archives for its first seconds. It then read an equal payment before the row's own, and reported the row as `failed`, with no id.
- **Cause:** The guard's refusal went straight into the report, on half of the account's history.
- **Fix:** Every row that the wallet is not given ends in `Payroll::conclude`, which needs [a fresh basis](../wallets/a-basis-for-every-claim.md). A row that the guard refuses half-way is `pending`, since nobody knows that it is unpaid. A whole file that is about to be refused on a history that was not checked is compared again once that has been read.
- **Test:** `a_row_that_the_guard_stops_half_way_is_not_called_unpaid` end to end.
- **Cost:** One more poll of the archives for such rows.
