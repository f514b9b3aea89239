# A starting bank signs limits that are too low, and does not say so

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** By reading. A starting bank does not wait long for an archive that is down. If the other hid payments, the bank answered without them and with no `horizon`.

**Cause.** Only an archive's own word could set the horizon.

**Fix.** Every answer has a `horizon` until each archive's feed has been read to its end once since the start. At first any end would do, even that of an
honest archive whose logs had stopped long before. Its `caught_up_to` must now have passed the bank's start.

Two more ways were left. The feeds of exceptions, which alone carry scattered votes and releases, were not waited for, and their horizons were ignored. And
a feed that claimed to be whole cancelled another's horizon, so a liar could hide the very payment that the honest archive said it might lack. Now all feeds
count alike, and the bank's horizon is the latest of theirs.

That also makes it safe to answer early. So the ten minutes' wait after a feed with a horizon is deleted, with which [a liar could hold up a start](A1-archive-takes-back-confirmed.md).

**Tests.** `bank: a_bank_that_has_heard_only_an_archive_which_hides_payments_says_that_credits_may_be_missing`.
It failed without the fix, as did `a_bank_says_that_credits_may_be_missing_while_a_feed_ends_before_its_start`.
So did `a_bank_says_that_credits_may_be_missing_while_a_feed_of_exceptions_is_unread_or_not_whole` and `a_bank_says_that_credits_may_be_missing_until_every_archive_has_them_all`.
`a_feed_that_never_ends_holds_up_readiness_for_ten_seconds_whatever_the_others_lack` replaces a test that asserted the ten minutes.

**Cost.** A bank that starts while an archive is down or behind shows a horizon until that one is back. One archive that has lost history, or says so, gives every
account a horizon. A bank whose only whole archive is slow answers after 10 s, with a horizon.

**What remains.** The start is by the bank's own clock, so one that is behind accepts an older feed. An archive that has passed the start with a quorum of
logs may still lack a payment that needs another log. It follows as the archive catches up.
