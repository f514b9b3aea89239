# A late vote took a handed-in payment out of its cut-off

**Found by** a tester of the clients' record (a model).

**How it showed.** A receipt had a liar's vote that was in no log. `settle --until` took the payment. After a paused validator had voted, the same cut-off left it out.

**Cause.** Archives made the receipt from logged votes as soon as they could.

**Fix.** If an archive holds a vote that no log has, its receipt has the earliest quorum.

**Test.** `a_late_vote_does_not_take_the_place_of_an_earlier_one_that_no_log_has` in `crates/archive`.

**Cost.** Such a receipt may not be packed. A settlement cannot know of a hidden vote that the archive which answers it was never given.
