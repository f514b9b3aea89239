# Z8. With f liars hiding votes, readers take 2.2 s

Status: open

**How it showed.** While f validators voted for gateways and kept those votes from their logs' readers, a reader took up to 2.2 s to confirm a payment.

**Cause.** A reader then needs every honest validator's vote, and a gateway spares a validator that is behind once it has its quorum.

**Fix.** None yet. Every honest validator must get every bundle promptly.

**Tests.** `reproductions/promises/hidden-votes.py` shows it.

**Cost.** None.
