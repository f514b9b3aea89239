# M16. The SDK's `cancel` showed an archive the unsent payment

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A lying archive passed on a payment that was only prepared and then cancelled, and it was confirmed. With the archives
down, `cancel` never ended.

**Cause.** The SDK asked the archives for a proof of death by posting the signed payment. The Rust wallet posted it too.

**Fix.** Both now ask about a cancelled payment by its id, and build its proof of death from the cancel's votes. The SDK journals that a
prepared payment is held, and no other bill sends it.

**Tests.** "cancels a payment that was only prepared with no archive, and shows it to nobody", and
`a_payment_that_is_called_off_is_shown_to_no_archive`. `wallet/sdk-cancel-leaks-payment` showed the bug, and now passes.

**Cost.** None.
