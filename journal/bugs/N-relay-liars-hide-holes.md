# A false signature kept a wallet from hearing of its holes

Status: fixed

**Found by.** The simulator: `seeds --plots --first 32900637`.

**How it showed.** One validator of six refused an account for its holes, and another lied. Each payment took one or two seconds, and its receipt came from an archive.

**Cause.** A relay names holes once those who oppose the payment or are away leave no quorum. It ignores a validator for 30 s after a false signature, and counted that one as neither. So it waited, and the holes were never filled.

**Fix.** A validator that is ignored counts as away. So does one that has answered with no yes that still counts, whatever its reason.

**Tests.** `so_it_does_when_they_are_needed_because_liars_sign_falsely`.

**What remains.** By reading, a vote on a bundle that does not exist still looks like a yes that is about to be counted.
