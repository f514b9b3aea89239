# A search left out a confirmed payment that had once been contested

Status: fixed

**Found by.** A tester of the archives, attacking [the fix for dead payments in searches](N-till-dead-flood.md).

**How it showed.** A sale with four votes of six was contested, and so taken out of searches by reference. A liar that was known to vote for forgeries gave it the fifth vote, on a copy
with a wrong signature. Every archive called it confirmed, and for ever left it out of a search that was caught up. Tills end requests on those searches.

**Cause.** A vote is for a payment's id, so it counts in any copy. But only a vote in a copy that might be valid brought the rows back.

**Fix.** The index remembers each payment that it has ever ruled out. A vote in a copy that is forged, or not yet checked, lists such a payment again at once, and has it reviewed. A forgery
is also reviewed again for each new vote, so no dead payment stays listed, and a second liar that votes for it is accused as well.

**Tests.** `a_contested_payment_is_listed_at_once_whatever_copy_a_known_forger_votes_for`, `a_second_liar_that_votes_for_a_forgery_is_accused_and_leaves_no_dead_payment_listed`, and
`reader/search-omits-a-confirmed-payment`.
Both Rust tests fail without the fix.

**Cost.** A row for each payment that is ruled out, and a lookup for each vote in a doubtful copy. The index has a new layout.
