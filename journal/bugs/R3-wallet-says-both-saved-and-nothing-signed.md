# A wallet says both that a payment is saved and that nothing is signed

- **Found by:** a tester (a model), once, at a suspended bank. A developer (a model) then repeated it.
- **How it showed:** `pay` printed "Nothing new is signed yet", and then that the bill's payment was saved and might still go through.
- **Cause:** The bill's payment was being called off, as a suspension causes, and so the repeated command waited for its end without following it. The progress line took "follows no payment" for "has none". It repeats with no quorum, `wallet cancel`, and the same `pay` again.
- **Fix:** The line says that the command waits to sign, and that the bill must not be taken for unpaid meanwhile. Only the command's last words rest on a poll.
- **Test:** `a_bill_whose_payment_is_being_called_off_is_not_said_to_be_unsigned` end to end.
- **Cost:** None.
