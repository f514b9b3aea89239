# An archive denied a receipt while two logs were late

**Found by** a tester of the core (a model), on real processes.

**How it showed.** With an archive's lines to two of six validators 0.5 s slow, it answered 404 `not_confirmed` for ten of ten payments whose payer held the receipt.

**Cause.** Every denial waited for 2β + 1 logs. Those show that a confirmed payment exists, but not that it is confirmed.

**Fix.** A pending payment's receipt is denied only once the logs that the archive is not level with could not complete a quorum. It counts as a fresh feed does, by `most_yeses`.
The roll call takes a condition in place of a count, so a payment with few votes waits for no more logs than before. After 2 s the answer is 503 `catching_up`.

**Cost.** A payment that lacks only the votes of validators that are down gets 503 where it got 404. Its status is still given. A liar's vote that is in no log is still unknown until somebody posts the receipt. Allowing for one would give 503 for every payment that lacks a single vote.

**Test.** `no_receipt_is_denied_that_the_logs_out_of_reach_could_complete`, in the archive's tests.
