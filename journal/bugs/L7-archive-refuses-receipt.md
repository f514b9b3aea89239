# L7. An archive refused for ever a good receipt whose body was lost

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

This is the archive's part of the bug.

**How it showed.** More than β of a receipt's votes were on a bundle that nobody had. Both archives answered 503 without end, and the payee
was never credited. A salvage dropped such receipts too.

**Cause.** A receipt waited for the bundles that its votes were on, since one that came later could have announced the payment again.

**Fix.** The wait is deleted. The index notes which bundles an imported receipt names, and one that comes later is marked as it comes.

**Tests.** `a_receipt_is_taken_though_its_bundle_is_lost_and_not_announced_again_if_the_bundle_turns_up` and
`a_receipt_that_comes_before_its_bundle_is_announced_once_though_it_lists_each_vote_apart`. `bank/receipt-of-a-lost-body` went from BUG to ok.

**Cost.** One more look in the index for each bundle. An archive that is behind now journals the receipts that are posted to it.
