# An opening with `paid_before` locked the account

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** a line of `POST /v1/orders` opened an account with `paid_before`. It took money, and its wallet never paid, since it looked for payments of format 1.
- **Cause:** the route refused the lines that belong only in opening orders, but not that field.
- **Fix:** it refuses the field too.
- **Test:** `only_opening_orders_say_what_an_account_paid_in_format_1`.
- **Cost:** none.
