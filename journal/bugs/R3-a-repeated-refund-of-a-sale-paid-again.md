# A repeated refund of a sale paid again

- **Found by:** a tester of the tills (a model).
- **How it showed:** A sale was refunded in full, and its code was paid again. The same command, with no number, then refunded the second payer.
- **Cause:** The label came to mean another payment, and the wallet guards against repeats for each payment.
- **Fix:** The label is refused with `paid_twice`. See [the rule](../wallets/what-a-label-refunds.md).
- **Test:** `a_refund_by_the_label_is_refused_once_a_later_payment_takes_the_place_of_a_refunded_one`.
- **Cost:** A numbered repeat is refused too, where it used to show the first refund.
