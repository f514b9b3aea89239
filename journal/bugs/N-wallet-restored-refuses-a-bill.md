# A restored wallet refused a bill because of a payment that had been cancelled

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A bill was signed with the wrong amount, cancelled, and paid with the right one. After an earlier backup was put back, every `pay` for the right amount said that the reference was taken, and that no retry would help. The SDK did the same.

**Cause.** A wallet takes on listed payments as pending, and compared the amounts before it had learnt their fates.

**Fix.** A wallet that knows itself to be behind catches up before it refuses a bill for a pending payment. A tester of that fix met the same refusal after a cancel had timed out,
so a wallet also waits for the fate of a payment that it is cancelling. A third found the same with a numbered refund, which now waits too (`wallet/refund-waits-for-no-cancel`,
and "a refund that is being cancelled does not take its number for good" in both languages).

**Tests.** `wallet: a_wallet_that_is_behind_refuses_no_bill_for_a_payment_that_may_be_dead`, the SDK's "refuses no bill for a payment that was cancelled while it was behind" and "…that it is cancelling", and `wallet/restored-wallet-refuses-a-bill`.

**Cost.** None.

**What remains.** By reading, a silent snapshot from while the wrong payment was pending cannot know that it is old. It refuses the bill and names that payment, until the payment is resumed or cancelled.
Also by reading, `too_much` counts a refund that is being cancelled.
