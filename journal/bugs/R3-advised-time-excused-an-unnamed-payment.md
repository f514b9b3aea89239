# A refusal's advice excused a payment that it had not named

- **Found by:** a tester of the second fixes (a model). A wage was paid twice.
- **Cause:** a refusal that advises `--new-since` lists the payments that the time would excuse. It listed them only for rows that the time could excuse at once. A row that was refused for its reference became such a row when the clerk mended the reference.
- **Fix:** once a time is advised, the refusal names the recent payments to every refused row's payee.
- **Test:** `a_refusal_that_advises_a_time_names_the_payments_to_a_row_that_it_refuses_for_another_reason`.
- **Left:** a row that is added to the file after the refusal. A time is the wrong thing to excuse by: naming the payments themselves would remove this kind of fault.
