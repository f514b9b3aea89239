# Two copies that sign one bill at the same instant can pay another twice

Status: fixed

**How it showed.** In a test of the wallet's state. Two copies signed the same bill, on the same range and with the same `issued_at`, and so made
the very same payment. One had other bills waiting, and the receipt let it sign them at once. The other did not skip to the reach. Both paid the rent.
A busy process that is cloned with its memory, as by a snapshot of a running machine, did the same.

**Cause.** The permission to sign many bills at once was safe only while one process held it, and nothing can show a process that it has a twin.

**Fix.** A bill, which is a payment with a reference, always waits until every point below it is taken. That rests on votes alone. The permission now
covers only payments with no reference, which cannot be paid twice. A bill that has to wait ends a burst, so that it gets its turn.

A nonce would have mended only the first case. A first payment that commits to a whole batch of bills would keep the speed, but a payment has no room for
that, and every bill of the batch would be signed before it could be sent. That is left for whoever needs the speed.

**Tests.** `two_copies_that_sign_one_bill_at_the_same_instant_pay_no_other_twice`, `a_busy_process_that_is_cloned_with_its_memory_pays_no_bill_twice`,
`a_bill_that_waits_ends_a_burst`, and the SDK's "a busy process that is cloned with its memory signs no bill beside another payment". All failed before.

**Cost.** One account pays one bill or pay-back in each round trip: by arithmetic, five a second at 200 ms. Of more that are asked for together, the later
ones miss their second, and those that wait beyond the wallet's patience are told that nothing was signed. A payer who needs more has to use several accounts.
