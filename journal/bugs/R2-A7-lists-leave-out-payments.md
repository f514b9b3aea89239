# A7. Lists and a shop's report leave out payments, and say nothing

Status: fixed

**Found by.** Testers of the wallet and of the till (models).

**How it showed.** `wallet list --json` lacked another device's payments, and so did any list with no archive in reach. A shop on an old folder reported that it had paid nothing, and denied a final refund.

**Cause.** Each caller decided for itself whether to ask the archives, and whether to heed how many had answered.

**Fix.** `Wallet::catch_up` reads the line, and fails unless a majority of the archives gave all of it. The list and the report call it, and so does `Wallet::find` before it denies a payment, for `wallet proof`, `wallet cancel` and the shop. The shop then answers 503. `wallet list` prints what it has with a warning, since that is how an offline owner finds a payment to cancel.

**Tests.** `reports_and_lists_have_another_devices_payments_or_fail` in `crates/cli/tests`.

**What it costs.** Each list and report asks the archives. A shop has no report while most are away.
