# A bank showed a payment as held after it had been made good

Status: fixed

**Found by.** A tester of deposits, by reading.

**How it showed.** After a skip, the operator deposited a held payment of 7 under its id. The limit rose by 7, and `held` stayed at 7, so the bank seemed to owe it still.
An operator who went by that sum could have paid it twice.

**Cause.** Nothing ever lowered `held`, and a payment was held without a look for a deposit under its id.

**Fix.** A held payment's row has its amount, and the deposit takes that out of the sum. A payment that comes after its deposit is not held.

**Tests.** `a_payment_that_a_deposit_makes_good_is_not_shown_as_held_whichever_comes_first` fails without either half of the fix.
`a_bank_whose_markers_are_lost_waits_for_its_operator_and_then_holds_what_may_have_gone_back` shows it through the API.

**Cost.** The books have a new format. The journal has not, so they can be rebuilt from it.

**What remains.** The payment's whole amount leaves `held`, whatever the deposit's is. One that is made good in another account stays in it.
