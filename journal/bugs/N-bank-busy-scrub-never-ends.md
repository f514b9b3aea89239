# A busy bank never ended a round of its scrub

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** At 11 deposits a second no round ended in 90 s, so an old file that the mirror had lost was not restored. The other disk was then lost, and the bank did not start.

**Cause.** A round ended only if nothing had been written while it rested, so it followed the journal's end for as long as the bank was in use.

**Fix.** A round ends where the journal did when it began.

**Tests.** `store: a_round_ends_though_the_log_grows_at_every_step` and `storage/busy-bank-ends-no-scrub`.

**Cost.** None.
