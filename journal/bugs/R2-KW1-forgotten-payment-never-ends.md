# A reader never reported the end of a payment that it had forgotten

**Found by** the lab, in [a run at full size](../testing/promises-at-full-size.md).

**How it showed.** 630 losers stayed pending in a reader's output, and one confirmation had not come 21 s after its last votes.

**Cause.** The reader asked for proofs of death only for payments in memory. Its questions for a receipt backed off to 64 s, and new votes did not hasten them.

**Fix.** A forgotten payment's id goes round in a queue in the scratch folder until it has ended. A proof brings the payment back into memory as dead, so it is reported once.
New votes for a payment whose earlier ones are forgotten have the archives asked at once. Rows that a queue has given out are now deleted, since its files would otherwise grow for ever.

**Tests.** `a_loser_is_reported_dead_once_whether_or_not_it_is_remembered`, `every_forgotten_loser_is_reported_dead…` and `a_forgotten_payment_is_confirmed_soon_after_its_last_votes…` in `crates/reader/tests`.

**Cost.** Each archive is asked about up to 256 more payments a second. A stranger to a closed network still gets no proof of death, since that shows terms.
