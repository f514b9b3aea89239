# A deposit for a payment that format 1 had paid back made money

- **Found by:** a tester of [W4's fix](R2-W4-skip-strands-money-behind-a-pay-back.md) (a model).
- **How it showed:** an operator deposited `went-back:` and such an id, against the manual. Nothing was held, and the holder spent it.
- **Cause:** that deposit funds the points that a pay-back used, and one of format 1 used none of this line.
- **Fix:** it is refused. At an upgraded account it also waits until the bank has caught up, as a plain id does.
- **Test:** `a_deposit_under_the_id_of_a_payment_of_format_1…`.
- **What no check can see:** if the payment itself is lost, the bank has only its operator's word, as for any deposit.
