# An outage was called a failed disk

Status: fixed

**Found by.** A tester who checked a record of clients' requests (a model).

**How it showed.** With no quorum and hanging archives, a waiting `pay` ended with "the wallet's disk failed".

**Cause.** One time-out gave the task up, and a second cut short the question to the archives that follows. The next wait found a task that was closed with no answer, as it is when the wallet stops.

**Fix.** Giving a task up records that as its answer.

**Tests.** `a_bill_that_was_given_up_is_not_then_told_of_a_failed_disk` in `crates/wallet/tests`.

**What it costs.** Nothing.
