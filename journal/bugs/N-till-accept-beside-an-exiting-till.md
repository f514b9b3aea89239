# `wallet accept` left a receipt unsent, with no warning

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** While another process had the till open, `accept` put the receipt in the till's inbox and ended. If that process took no more, as when it was about to exit, no archive got the receipt until the till next ran. Meanwhile the bank could not credit a payment that needed it.

**Cause.** Only a till handed receipts to the archives, and `accept` waited for that only if the till was its own.

**Fix.** Beside another process's till, `accept` saves the receipt in the inbox as before, and then offers it to the archives itself. It warns if none has taken it within `--timeout-s`. The SDK's till has no inbox.

**Tests.** `a_receipt_reaches_an_archive_though_the_process_that_has_the_till_takes_no_more`.

**Cost.** With no archive in reach, `accept` now waits for `--timeout-s` beside a running till too.
