# A balance with no horizon could lack a final payment

- **Found by:** the author of undecided payments (a model), by reading.
- **How it showed:** a payment had four yeses of six in the logs, and a fifth that a liar kept out of its log. The archive did not call it undecided. Nor did it know of a bundle that was parked before its start, until that was next reviewed.
- **Cause:** counting the liars' votes would have made the lists of ids too long. And a start noted only the bundles of its review queue.
- **Fix:** an answer no longer lists ids, so it now counts β more yeses. A start notes the parked bundles too.
- **What is left:** a payment whose yeses lie in four or more bundles, each with at most β voters, and with over 110,000 other payments between them. Noting such bundles would let liars alone fill the archive's memory.
- **Test:** `a_fresh_feed_tells_of_each_payment_that_votes_which_the_archive_lacks…`, and `a_payment_that_was_parked_before_the_start_is_undecided_at_once`.
- **Cost:** with every validator up, a read of the payer or payee of a payment that lacks at most β yeses now waits for its end.
