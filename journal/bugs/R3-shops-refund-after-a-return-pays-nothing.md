# A shop's refund was answered with its bank's return

**Found by** a review of the code, and shown by a tester (models).

**How it showed.** A bank returned 300 of a payment. The shop's first refund of 300 then got 200, and nothing was sent. Another amount was refused.

**Cause.** A return has the payment's next number, and wallets took any pay-back with that number for the shop's own.

**Fix.** Both wallets see who signed. A return counts against what is left, and is never the refund that was asked for. Giving returns a number of their own, such as 65,535, would not have mended those already made, and would have left older wallets with no next number.

**Test.** `a_banks_return_is_no_refund_of_the_shops_and_counts_against_the_payment`, its twin in the SDK, and the story `a_victims_money_is_returned_once`.

**Cost.** A return and a refund can have the same reference.
