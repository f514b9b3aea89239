# A cancel blocked every cut-off if a validator stopped before its deadline

**Found by** a tester of the archives (a model).

**How it showed.** A cancel had four yeses of six, and its rival two. One of those two stopped, and every `settle --until` was refused while it was away.

**Cause.** The books count only a payment's own votes, so the absent validator's yes for the rival was not seen as a no. A contested cancel has no proof of death that could say so.

**Fix.** When only cancels hold up a cut-off, the known parts of the short logs are searched for a yes of round 0 on any of their points.

| Not chosen | Why |
|---|---|
| Never wait for a cancel, since it moves no money | It counts towards `payments` and the hash, so two banks' chains could part. |
| Keep every voted range in the register | Every payment would pay for a rare case, and older books lack the rows. |

**Test.** `a_cancel_does_not_wait_for_a_validator_that_has_given_its_points_to_a_rival`.

**Cost.** In that case alone, `settle` opens the short logs' bodies from two hours before the cancel's deadline, and the older ones if it finds no rival there.
A cancel for which the absent validator really may have cast the last vote still holds up the cut-off, as any payment does.
