# H19. An archive's repeats filled a till's disk

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** An archive that repeated one receipt made a till append and sync 21 GB a day. The gateway's and the bank's parts of this bug have
their own entries.

**Cause.** The till noted each payment that named no request before it asked whether the payment was news.

**Fix.** That list is deleted, and only news is shown to the requests.

**Tests.** `wallet: an_archive_that_repeats_a_receipt_adds_nothing_to_a_tills_folder`. `wallet/repeats-fill-till` said BUG before, and says ok,
unchanged.

**Cost.** None.
