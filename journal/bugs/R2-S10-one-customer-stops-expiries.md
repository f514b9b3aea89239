# One customer's questions stopped everyone's receipts and expiries

**Found by** a tester of overload (a model). It is also the archive's part of KS11.

**How it showed.** A customer paid its own request 1,000 times, and asked about it on 1,500 connections. No other shop's sale ended.

**Cause.** Each pool of threads served reads in the order of their arrival. And this question judged all 1,000 payments, which still passed for a short search.

**Fix.** Every read of every route passes one place, where an address gets only two places in a pool's queue. The question stops at the first confirmed payment, and counts its work truly, so a long one goes to the pool for those.

**Test.** `a_client_does_not_wait_for_all_that_another_has_queued`.

**Cost.** A lock and a semaphore for each read. A client waits for at most two reads of each other address, so very many addresses can still slow it. Clients behind one proxy share its places.
