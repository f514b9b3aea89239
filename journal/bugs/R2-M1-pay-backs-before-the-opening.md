# An upgraded bank paid back what was sent to its own customers

**Found by** a tester of the operator's tools (a model).

**How it showed.** Two banks upgraded one after the other, and customers of the first paid customers of the second meanwhile. With 6,000 accounts,
the second returned those payments at its start, as made to accounts that were never opened.

**Cause.** One run of the treasury opens at most 4,095 accounts, and the teller looked for pay-backs between runs. Only the API waited for the opening orders.

**Fix.** The teller itself now knows whether the opening is whole, starts out believing that it is not, and finds no pay-back until then. The API reads the same flag.
A bank whose config has lost its opening orders still believes that it has none, which is another bug (M10).

**Test.** `nothing_goes_back_until_the_opening_orders_are_carried_out` in `crates/bank/tests/decisions`.
