# A starting bank signs limits that are too low, and does not say so

Status: fixed

**How it showed.** By reading. A starting bank does not wait long for an archive that is down. If the other hid payments, the bank answered without them and with no `horizon`.

**Cause.** Only an archive's own word could set the horizon.

**Fix.** Every answer has a `horizon` until each archive's feed has been read to its end once since the start.

**Tests.** `bank: a_bank_that_has_heard_only_an_archive_which_hides_payments_says_that_credits_may_be_missing`.
The Rust tests have not been run without the fix.

**Cost.** A bank that starts while an archive is down shows a horizon until that one is back.

**What remains.** An honest archive that is behind can end its feed without the newest payments. They follow as it catches up.
