# A2. An archive said "confirmed" before the votes were on its disk

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Both archives said confirmed, lost power, and then said pending for good, because the last vote was a liar's who showed
another log afterwards. A payee that hears "confirmed" stops offering its receipt.

**Cause.** An answer waited for a sync only if one of its votes had come in a receipt.

**Fix.** A query notes the newest vote that it has read, and every answer that rests on votes is held back until the journal is durable that
far: statuses, proofs, histories, streams, feeds, positions, and receipts on links. Answers that wait together share one sync.

**Tests.** `no_answer_shows_a_vote_that_a_power_cut_could_take`. `bank/verdict-before-sync` went from BUG to ok.

**Cost.** An answer about a payment of the last second, and so each credit, waits for one sync of the journal and one of its folder.
