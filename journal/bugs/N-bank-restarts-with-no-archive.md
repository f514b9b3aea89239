# A bank that restarted while every archive was down gave no allowance

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** With every archive down and all validators up, a bank restarted on its own disks. Its marker was confirmed, and yet it answered `catching_up` until an archive was back, so a funded customer could not pay.

**Cause.** Its wait for the archives was bounded only from the end of a first feed.

**Fix.** It also stops waiting when every feed is down, and none has answered for 10 s. It then answers with a `horizon`, and is not ready. That is safe: what it may pay back and which orders it may
carry out is decided by its marker, and the feeds can only raise a limit.

**Tests.** `a_bank_that_restarts_with_no_archive_answers_with_a_horizon_and_is_not_ready`, `with_no_feed_ended_a_bank_waits_while_any_is_up_and_for_ten_seconds_more`, and `known/bank-restarts-with-no-archive`.
Both Rust tests fail without the fix, and the first also fails if the bank then calls itself ready.

**Cost.** If both its disks are put back to a time after its last marker while every archive is down, it now gives the lower limits of that time, with a `horizon`, until one is back. Before, it gave none.

**What remains.** It still waits while an archive is up and says that it is catching up, if no other has served a feed.
