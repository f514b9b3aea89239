# A stranger keeps a request from expiring with dead payments of the right amount

Status: open

**Found by.** The author of the fix for [a flood of cancels](N-till-reference-flood.md).

**How it showed.** A stranger handed the validators twelve bundles. Each had a cancel, and a thousand rivals of it with the request's payee, amount and reference. A Rust till
200 ms from its archives had not called the request expired after 30 s. With another amount it did so in 0.5 s. He needs a balance of the price, and loses none of it. No answer
is wrong. By the code, the SDK's till does the same, and a late payment for that request is not paid back while it stays open.

**Cause.** An archive indexes every valid payment of a stamped bundle. A search lists no dead payment, but each takes one of a page's 500 places, and a till starts from the first
page at each attempt, which has three seconds.

**Fix.** None has been tried. Indexing only payments that have a vote would stop this script, but he could still get one vote for each and then cancel it. Two cures look whole.
The archive could drop a payment's rows by reference when it records its death. Or a till could keep its cursor, and the least `caught_up_to` so far, between attempts.

**Tests.** `wallet/dead-flood`, which is expected to fail.

**Cost.** None.

**What remains.** All of it.
