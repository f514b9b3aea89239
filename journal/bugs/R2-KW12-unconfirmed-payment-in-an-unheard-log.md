# A refilled archive leaves out an unconfirmed payment (still open)

**Found by** reading the project's own documents (a model).

**How it showed.** A dead payment is only in the log of a validator that is away. The payer's list lacks it and has no horizon. If that validator's clock once leapt, the horizon of `unknown_payment` is earlier than the payment's date.

**Cause.** The archive cannot know of a payment that only an unheard log has, nor bound its date. No such payment can be confirmed.

**Fix.** None yet. Wallets take a horizon on that list to mean that money may have been spent, so one there would leave every restore unchecked while a validator is out. It needs a second field, and both wallets to tell the two apart. No finite time covers a leapt log.

**Tests.** `a_payers_list_that_lacks_a_dead_payment_has_a_horizon` and `a_horizon_covers_a_dead_payment_that_only_a_leapt_log_has` are expected to fail.
