# A false signature kept a wallet from hearing of its holes

Status: fixed

**Found by.** The simulator: `seeds --plots --first 32900637`.

**How it showed.** One validator of six refused an account for its holes, and another lied. Each payment took one or two seconds, and its receipt came from an archive.

**Cause.** A relay names holes once those who oppose the payment or are away leave no quorum. It ignores a validator for 30 s after a false signature, and counted that one as neither. So it waited, and the holes were never filled.

**Fix.** A validator that is ignored counts as away. So does one that has answered with no yes that still counts, whatever its reason.

**Tests.** `so_it_does_when_they_are_needed_because_liars_sign_falsely`.

**A second way to the same end,** found by reading. A vote on a bundle that does not exist looked like a yes that was about to be counted, so the relay waited for 5 s and then named no holes.

Ignoring such votes at once would let liars, by claiming holes, stop every retry whose honest votes are on bundles that few have seen. So if no more than β validators cite unknown bundles, they now get as long again as the quorum took, and 200 ms,
to show their places. More than β include an honest one, and are waited for. The wait counts from the quorum's answers, since liars who each had their own could take turns.

**Tests.** `and_within_half_a_second_when_liars_cite_invented_bundles_in_place_of_voting` failed before the fix. `liars_who_claim_holes_cannot_cut_short_the_wait_for_honest_earlier_votes` guards the other side.
