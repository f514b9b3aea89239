# A stranger kept a request from expiring with dead payments of the right amount

Status: fixed

**Found by.** The author of the fix for [a flood of cancels](N-till-reference-flood.md).

**How it showed.** A stranger handed the validators twelve bundles. Each had a cancel, and a thousand rivals of it with the request's payee, amount and reference. A Rust till
200 ms from its archives had not called the request expired after 30 s. With another amount it did so in 0.5 s. He needs a balance of the price, and loses none of it. No answer
is wrong. By the code, the SDK's till does the same, and a late payment for that request is not paid back while it stays open.

**Cause.** An archive indexed every valid payment of a stamped bundle by reference, with or without a vote. A search lists no dead payment, but each took one of a page's 500
places, and a till starts from the first page at each attempt, which has three seconds. A search also judged each unconfirmed payment with no bound, so a contested one below a
long history made it read all of that.

**Fix.** A payment has rows by reference only from its first vote. Until then it is like one that the archive has not seen, which `caught_up_to` already covers. When a review
finds it dead or contested, the journal says so (`RuledOut`) and the rows go. Any new vote for it, in any copy, brings them back until the next review. So nothing rests on its
staying dead: a contested payment that a liar completes is listed, and so is a dead one that more than β liars confirm. A search reads at most 1,024 rows to judge one payment. Beyond
that it takes the payment as pending, which only holds back `caught_up_to`, until the writer's own long search has ruled it out.

**Tests.** The five in `writer/tests/searching.rs`, which count work and all fail without the fix, and `wallet/dead-flood`.

**Cost.** A new kind of journal entry, and a new layout of the index. A contested payment below a long history holds a request open until its next review and long search are done.

**What remains.** A pending payment with the request's payee and amount still holds it open, [as it must](N-till-paid-in-time-but-expired.md). Payments with a vote take places
between that vote and their review.
