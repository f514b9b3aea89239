# KT22. A payer at its limit of holes can miss its second

Status: open

**Found by.** A model that listed what the project's own documents admit.

**How it shows.** A validator that has missed many of one payer's payments refuses the next. If a quorum needs that validator, the payer must first [fill holes](../validators/holes.md).

**Cause.** A validator remembers each hole until the floor passes it, and one account's ranges must fit in one entry of the log.

**Tried.** At the limit, the validator closed its lowest hole and voted. The pinned test then passed. But a delayed payment in the closed hole got no vote at all, where one in an open hole got a no.
The validator can no longer tell that it never voted yes there, and by the rules it can give no yes in a later round either. That trades a payer's time for a payment's ending, so it was undone.

**A real fix** keeps old holes on disk, and splits an account's checkpoint over several entries. That is a new format of the log.

**Test.** `a_validator_that_has_missed_many_of_a_payers_payments_votes_for_the_next` is expected to fail.
