# Two tills can make the same request

Superseded by [twin requests](../wallets/twin-requests.md), which has two attempts at a fix.

Status: no fix is possible

**Found by.** The simulator.

**How it showed.** Two tills with the key opened one label at one moment. One gave the request up, and the other, which took it for its own, said `paid` without
asking.

**Cause.** A till that opened a request does not ask whether it was given up. [Random dates](../wallets/one-judgement-of-a-sale.md) leave at most one chance in
a million that two requests are the same.

**Tests.** `two_tills_that_open_a_label_at_one_moment_do_not_take_one_request_for_their_own`.

**Why the chance cannot be 0.** A till must open a sale, and take its receipt, with no archive up. Two copies of one folder have the same key, label and clock,
and cannot hear each other. So only chance can make their requests differ. The nonce is fixed by the other fields, which every earlier till checks, so only the
dates can carry it. A later expiry keeps the customer waiting, and an earlier start needs more of the archives' history to end the request.
