# H12. One archive that was down or lied stopped refunds, restores and the SDK's payments

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With one of two archives down, refunds, pay-backs and restores failed. An archive that repeated itself held up the SDK's
payment for over 45 s. This entry is about the paying side.

**Cause.** A wallet waited for every archive before a pay-back or after a restore, and asked them before its first bill. The SDK did not
count the time that it spent verifying.

**Fix.** Paying and paying back ask no archive. A restore needs one. A list has a deadline by the clock, and one that repeats itself is
dropped.

**Tests.** `a_wallet_refunds_with_no_archive_once_it_has_the_sale`, `a_restore_does_not_end_on_the_word_of_an_archive_that_lists_nothing`,
and the SDK's "gives up on an archive that repeats itself". `wallet/archive-stalls-payment` showed the bug, and now passes, as do the
wallet's parts of `wallet/one-archive-down`.

**Cost.** None.
