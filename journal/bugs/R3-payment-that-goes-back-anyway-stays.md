# A return was refused because the payment "goes back anyway", and it then stayed

- **Found by:** a tester of the bank, by reading, and shown by another (both models).
- **How it showed:** a payment came before its account was opened, and its pay-back waited at the limit on outflow. A return got 409 `not_returnable`. The holder then spent the money, and the payer got nothing.
- **Cause:** the refusal promised what a later event could undo, since the account's first spending ends the order to pay back.
- **Fix:** the return of such a payment is that very pay-back, with the same reference, and does not wait for the pay-backs' quarter of the limit. So at most one of the two is confirmed. A part of it is refused, with the amount to give. A payment that has gone back answers as one that has been returned.
- **Rejected:** giving the holder no allowance until the pay-back is made. A stranger's payment could then keep a new account shut for as long as the bank is at its limit.
- **Test:** `the_return_of_a_payment_whose_pay_back_is_waiting_is_that_pay_back`.
- **Cost:** none. Such returns get 200 or `return_conflict` in place of `not_returnable`.
