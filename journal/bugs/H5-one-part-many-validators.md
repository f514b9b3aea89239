# H5. One member's public part could hold a whole quorum, and hide that

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** One of six parts held 25 of 30 validators, and escapes in a name redrew the screen to show the six that were expected.

**Cause.** `network assemble` took any number of entries from a part, and printed names as they were.

**Fix.** A part has at most one entry for each role, all under one name, which is no other part's and has no control character. Validators
sign no such name for a new bank either, and names are printed escaped.

**Tests.** `forming::a_member_gets_one_vote_and_no_say_over_the_others_screens`. `known/one-part-many-validators` showed the bug, and now
passes.

**Cost.** Parts can no longer be concatenated.
