# A starting bank signs limits that are too low, and does not say so

Status: partly fixed

**How it showed.** By reading. A starting bank does not wait long for an archive that is down. If the other hid payments, the bank answered without them and with no `horizon`.

**Cause.** Only an archive's own word could set the horizon.

**Fix.** Every answer has a `horizon` until each archive's feed has been read to its end once since the start. At first any end would do, even that of an
honest archive whose logs had stopped long before. Its `caught_up_to` must now have passed the bank's start.

**Tests.** `bank: a_bank_that_has_heard_only_an_archive_which_hides_payments_says_that_credits_may_be_missing`.
It has not been run without the fix. `a_bank_says_that_credits_may_be_missing_while_a_feed_ends_before_its_start` has, and failed.

**Cost.** A bank that starts while an archive is down or behind shows a horizon until that one is back.

**What remains.** The start is by the bank's own clock, so one that is behind accepts an older feed. An archive that has passed the start with a quorum of
logs may still lack a payment that needs another log. It follows as the archive catches up.

By reasoning only, a limit can still be too low with no horizon, in two more ways:

- The feeds of exceptions are not waited for, and their horizons are ignored. They alone carry payments whose votes are scattered, and the votes that release
  money. A restored bank drops its horizon once the feeds of credits have ended.
- One feed that claims to be whole cancels another's horizon. If the honest archive says that it may lack a payment, a liar can hide that payment and give no horizon.
