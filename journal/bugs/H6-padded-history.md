# H6. Liars' forgeries stopped an account's restores and refunds

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Three liars stamped 129,024 forgeries in one account's name, and its restore gave up among the empty pages.

**Cause.** A payment was listed under its payer before it is checked. Forgeries were dropped only at a checkpoint, which might be 256 MiB away.

**Fix.** The first fix started a checkpoint early, which left the forgeries of the last few seconds. It is gone. A payment is now listed when more than β validators have stamped its bundle, or when a review
has checked the bundle's signatures. It is listed sooner only if it has the vote of a validator with no `invalid_vote` against it, so a payment with one honest vote is listed at once, as before.
The review that finds a forgery convicts its voters, and removes its row unless another copy may be valid. While an archive catches up it lists whatever is stamped, since it may once have answered from that.

Leaving out for good the payments that have no vote was tried first. `readers_archives_audits_and_statements_reach_the_same_verdicts_whatever_liars_log` failed, since such a copy can be what
makes a vote on a forged copy count.

**Tests.** `liars_fresh_forgeries_do_not_lengthen_a_history`, which was expected to fail; `forgeries_without_a_vote_never_enter_a_history`;
`a_known_forgers_vote_lists_a_payment_only_once_it_is_checked_and_still_counts`; `while_an_archive_catches_up_any_stamp_lists_a_payment_until_it_is_found_to_be_forged`.
`bank/padded-history` went from BUG to ok.

**Cost.** The formats of a tally and of an outcome have changed. In a bundle that at most β validators have stamped, a payment with no vote, or with only proven forgers' votes, is found
one review later, which is 200 ms unless reviews are behind. Such payments are now checked on the writer's thread, as those with a vote always were, and not on the checkpoint's.

**What remains.** Each liar can pad a history once, from its first forged vote until that bundle's review, and again while an archive catches up. One thread checks the signatures, so many liars could
put reviews behind. That was not measured.
