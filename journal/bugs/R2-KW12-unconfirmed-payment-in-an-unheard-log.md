# A refilled archive left out an unconfirmed payment, and did not say so

**Found by** reading the project's own documents (a model).

**How it showed.** A dead payment was only in the log of a validator that was away. The payer's list lacked it and had no horizon. If that validator's clock had once leapt, the horizon of `unknown_payment` was earlier than the payment's date.

**Cause.** The archive cannot know of a payment that only an unheard log has, nor bound its date. No such payment can be confirmed.

**Fix.** While a log is unheard, the horizon of `unknown_payment` is the end of time, 2^53 − 1. A payer's list gives the same as `unconfirmed_horizon`.
It is a second field because wallets take `horizon` to mean that money may have been spent, which would leave every restore unchecked while a validator is out.

**Tests.** `a_payers_list_that_lacks_a_dead_payment_has_a_horizon` and `a_horizon_covers_a_dead_payment_that_only_a_leapt_log_has`.

**Cost.** One optional field.
