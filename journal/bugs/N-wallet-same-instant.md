# Two copies that sign one bill at the same instant can pay another twice

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** In a test of the wallet's state. Two copies signed the same bill, on the same range and with the same `issued_at`, and so made
the very same payment. One had other bills waiting, and the receipt let it sign them at once. The other did not skip to the reach. Both paid the rent.
A busy process that is cloned with its memory, as by a snapshot of a running machine, did the same.

**Cause.** The permission to sign many bills at once was safe only while one process held it, and nothing can show a process that it has a twin.

**Fix.** That open permission now covers only payments with no reference, which cannot be paid twice. A bill waits until every point below it is taken, or goes
in a *batch*. The wallet fixes the waiting bills' ranges first, and signs in turn a cancel of one unit that names their end and a hash of the plan. Its receipt
allows those bills on those ranges alone. So twins share a cancel only if they share its plan, and then their payments for a bill are rivals. Any other copy that pays higher
up knows the cancel, and first sees its ranges taken.

[A later fix](N-wallet-batch-holds-a-unit.md) put the first bill in the place of that cancel.

A nonce would have mended only the first case. Signing every bill in turn mends both, and would have limited an account to five bills a second.

**Tests.** `two_copies_that_sign_one_bill_at_the_same_instant_pay_no_other_twice`, `a_busy_process_that_is_cloned_with_its_memory_pays_no_bill_twice`,
`a_bill_that_waits_ends_a_burst`, and the SDK's "a busy process that is cloned with its memory signs no bill beside another payment". All failed before. For batches:
`twins_pay_no_bill_of_a_batch_twice`, `no_copy_from_any_moment_of_a_batch_pays_one_of_its_bills_twice`, `a_wallet_has_many_bills_in_flight`, and the SDK's "twins that
begin a batch at the same instant share a cancel only if they share its plan" and "has many bills in flight, and gets back the unit that leads them".

**Cost.** A batch takes two round trips and a cancel, whose unit is away until the bank releases it. A bill that comes during one waits for it, so a steady stream
takes up to four round trips, where it took one. Pay-backs and refunds are not batched, and go one to a round trip.
