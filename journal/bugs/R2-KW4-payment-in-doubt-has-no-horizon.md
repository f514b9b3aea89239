# After a skip, a payment that may be final was in no list, with no horizon

**Found by** reading the project's own documents (a model).

**How it showed.** A payment had four yeses, and the fifth may have been in the skipped part of one log. Only an alert said so.

**Cause.** The horizon leaves out the latest holes of as many logs as there may be liars, so that liars cannot set it.

**Fix.** While such a payment is open, the horizon of every answer is at least its date. `Doubts` already knew these payments.

**Tests.** `a_payment_that_lacks_only_a_skipped_vote_is_re_sent_and_in_doubt_until_it_confirms`.

**Cost.** After an operator's skip, one such payment puts a horizon on every list until it ends. The horizon comes with the bundle's first review, which at a start is before readiness.
