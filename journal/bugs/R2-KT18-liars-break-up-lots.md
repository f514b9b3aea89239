# KT18. After a fork, a backlog died one payment at a time

**Found by** reading the project's own documents (a model).

**How it showed.** Once any validator had forked, none of a backlog of 2,000 died in a [lot](../endings/lots.md). The same held if a liar said both yes and no to each.

**Causes.** A forker's no may be in no cut, so no lot was called dead while any forker was known. A contradiction made its payment suspect, and so a case of its own, even if the evidence was held already.

Reading that code showed a third fault. A review noted which suspect payments it had examined, and nothing applied the note. So such a bundle stayed in the review queue for ever.

**Fix.** A lot is driven and judged without the forkers' votes. A contradiction makes a payment suspect only until there is evidence of that kind against that validator. An examined payment is no longer suspect.

A lot still breaks up if a quorum needs a liar that votes unevenly. But then more than f validators are out, and E1 promises no time.

**Tests.** `a_backlog_dies_by_the_bundle_though_a_validator_has_forked_and_not_by_its_noes`, `a_liar_who_contradicts_itself_on_every_payment_breaks_up_lots_only_until_it_is_convicted`
and `a_bundle_on_which_a_liar_has_contradicted_itself_leaves_the_review_queue`. They count deaths by the lot. No run of real programs was timed.

**Cost.** None is known.
