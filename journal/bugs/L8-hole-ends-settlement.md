# L8. One hole in the history ended settlement and auditing for good

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Both archives lost one bundle after the validators had pruned it, and skipped it as the operations guide says. Banks went on crediting, and
every later `settle` and `audit` failed with "only 0 validators' logs could be read to their end".

**Cause.** A cut could only name unbroken logs.

**Fix.** A cut may name holes, each by the seals on its two sides, which fix all that still counts. Only `--skip-lost-history` makes one, only when every source has answered, and only
up to the lowest record that any offers. Later statements keep the same holes, even at a bank that has the records. A head does not stand in for a vote that may lie in a
hole, and an audit's past-perfect time counts each log only up to its first.

**Tests.** `a_hole_is_skipped_only_on_the_operators_word_and_only_as_far_as_every_source_lacks`, `statements_go_on_after_holes_and_a_payment_in_one_is_settled_once_by_its_receipt`
and `a_head_does_not_stand_in_for_a_vote_that_may_lie_in_a_hole`, which fail when the skip and the lowered heads are taken out. `storage/hole-ends-settlement`, which now gives the operator's word once: BUG before, ok after.

**Found in review.** The far side of a hole was found by asking an archive for each record in turn, with no deadline. So a long hole took a round trip for every record of every log, and
a lying archive could make the search endless. It is now one question. `the_far_side_of_a_hole_is_found_in_one_question_however_long_the_hole_is` counted 498 before.

**Cost.** Cuts have a field `holes`, which changes every statement's hash and audit's digest. An export has one more file for each hole.

**What remains.** A payment that lies wholly in a hole is settled only when someone gives its receipt with `--receipt`. The black box cannot read an export that has holes.
