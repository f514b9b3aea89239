# A request that was paid in time expired, and the till paid the sale back

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** The archives were paused during a rolling restart. Validator 5 was down while a customer paid, 9 s before the expiry, and validator 0 was down when the
archives went on. Both tills called the request expired, and a running one paid the sale back. Nobody lied, and no disk was lost.

**Cause.** An archive's `caught_up_to` was the time of *a* quorum of logs, which need not be the payment's voters. The archive held four of its five votes, and a search
by reference knew only confirmed payments. A till took the empty list as proof that nobody had paid.

**Fix.** A quorum of logs does show that every timely payment has been *seen*: it has more than β of that payment's early votes. So the index by reference now lists a payment
from its first vote, as the index by payer does, and a search judges each. It lists the confirmed ones. For a pending one it lowers the page's `caught_up_to` to that payment's
sway minimum. Contested and dead payments hold up nothing, and a liar's vote alone cannot move a sway minimum. Both tills take the least `caught_up_to` of all pages.

The other users of `caught_up_to` were read for the same fault. A wallet's restore does not use it, since validators' votes decide what it may sign. A bank uses it only to say
whether it still awaits an archive, and never to send money back.

**Tests.** `a_search_is_not_caught_up_past_a_payment_whose_last_vote_is_in_a_log_that_lags` and `no_payment_that_cannot_get_a_quorum_and_no_liars_vote_holds_up_a_search` in the archive,
`a_payment_that_is_pending_on_a_later_page_keeps_a_request_open` in the wallet, the SDK's `findings.test.ts`, and `wallet/paid-in-time-but-expired`.
The first of these was seen to fail without the fix.

**Cost.** The index by reference has as many rows as before, each 16 bytes longer before compression, and its format has changed. A search lists the last issued first, and no longer the last confirmed.
A request stays open while a payment that names it is pending. Its payer can draw that out, by splitting the vote while a validator is down, until that validator is back. No archive can tell
that from an honest payer who has a receipt and has paid on, and no other request is affected.

**What remains.** If a liar hides its vote, and a later floor or a rival stops the others from making up for it, the archive sees a contested payment. Only the receipt, which the payer's
wallet hands to the archives, shows more.
