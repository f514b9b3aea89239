# H9. One address delayed all credits, or took an archive's memory or threads

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Requests for a feed from its start filled the queue that all banks share. Unread pages took gigabytes. Forged amendments took
hundreds of threads.

**Cause.** The queues served everybody in order of arrival, nothing bounded the answers in flight, and amendments were checked outside the pools.

**Fix.** An address has at most eight large answers in the making or unread, and two of any one feed or kind (`archive/src/http/turns.rs`). Its other
requests wait behind its own, and get `busy` after 5 s. Amendments are checked in a pool of two threads.

**Tests.** `unread_answers_hold_up_only_their_own_address`. `bank/feed-flood`, `security/starved-feeds`, `security/unread-pages` and
`security/forged-amendments` went from BUG to ok.

**Cost.** Clients behind one address share its turns.

**What remains.** The bound is for each address, so many addresses together can still lengthen the queue, and hold eight pages each. Histories
and receipts take no turns.
