# After a restore, a core system booked a payment and its deposit

- **Found by:** a tester of the bank (a model).
- **How it showed:** a core system booked a deposit that was named by a payment's id. The bank lost both disks, and gave the credit to the payment's event, whose id was new to the core.
- **Cause:** the credit goes to whichever of the two a journal meets first, and a restored journal has another order.
- **Fix:** the bank no longer makes such a pair. It asks most archives first, and signs no deposit for a payment that it has credited.
- **What is left:** a deposit that is made before its payment is final, or while the archives have lost that payment. [The decision](../banks/deposits-under-a-payments-id.md) says why, and an expected failure in `stand_ins.rs` shows it.
- **Test:** `a_restore_gives_the_credit_to_the_same_events`, and `a_deposit_under_a_payments_id_waits_for_the_archives…`.
- **Cost:** such an order makes no event with `uncounted: repeat` any more. Reading the deposit back gives the payment.
