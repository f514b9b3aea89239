# An SDK bill failed at its bank's first error

Status: fixed

**Found by.** The black box, in `local/closed-splits-and-crashes`.

**How it showed.** A new device's `pay` threw `catching_up` while its bank was restarting. The bank was ready in the same second.

**Cause.** Any failure of the bank was passed to every bill that waited for it, even one that said to retry.

**Fix.** Only a lasting refusal is. Otherwise the wallet asks again, and throws `not_signed` after `patienceMs`.

**Tests.** `waits for a bank that is restarting, but not for ever, and not for one that refuses`.

**Cost.** While the bank is down, a bill that the saved allowance does not cover fails after 30 s, and no longer at once. The Rust wallet waits 3 s.
