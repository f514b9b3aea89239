# A deposit under a payment's id swallowed the payment

- **Found by:** a tester of the bank (a model).
- **How it showed:** with the archives down, a deposit of 100 under the id of a payment of 1,000 got 200. The payment was never credited, so the customer had 100. After a restore she had 1,000.
- **Cause:** the books dropped whichever of the two came second, whatever the amounts. The API waited for the archives only for accounts of format 1.
- **Fix:** the two count once only if their amounts are the same (`is_same_money`), so the balance no longer depends on their order. Every deposit under an id waits for most archives, and so is nearly always refused for another amount. See [the decision](../banks/deposits-under-a-payments-id.md).
- **Test:** `a_deposit_under_a_payments_id_swallows_nothing…`, and `a_deposit_under_a_payments_id_waits_for_the_archives…`.
- **Cost:** a deposit whose name is 64 hex digits gets 503 while most archives are away.
