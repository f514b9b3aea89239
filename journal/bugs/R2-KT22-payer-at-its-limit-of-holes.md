# A payer at its limit of holes can miss its second (open)

- **Found by:** the author of [the limit](../validators/holes.md) (a model).
- **How it shows:** a validator has missed 524,288 separate runs of one account's payments within an hour, and a quorum then needs it. It refuses the next payment until the wallet has filled some holes.
- **Cause:** a hole takes memory, and only its payer can close it.
- **Fix:** none. A validator that closed holes itself could strand payments, and one with no limit could be exhausted by one account.
- **Liars** no longer crowd out a real hole, by a reading of the code: a gateway passes on 16 from each validator, up to 512, and the wallet cancels them all.
- **Test:** `a_validator_that_has_missed_many_of_a_payers_payments_votes_for_the_next`, which is expected to fail.
