# The option that a refusal advises pays a wage twice

- **Found by:** a tester of the batch guard (a model).
- **How it showed:** A wage was paid early by hand, and the payroll was exported again with it. The refusal showed 20 other rows and advised `--new-since`, which paid that wage again.
- **Cause:** One option both accepted old payments and hid stray ones, and the message was cut at 20 rows.
- **Fix:** By [the rule](../wallets/whose-payment-it-is.md), these are two options, and a refusal lists all that either would excuse.
- **Test:** `new_since_excuses_only_payments_that_the_refusal_named` and `a_new_file_with_an_old_reference_is_not_reported_as_paid`, end to end.
- **Cost:** A refusal has a line for each row. The same bills in a new export need `--same-bills`.
