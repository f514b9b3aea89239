# A refused batch said that nothing was paid of wages that were final

Status: fixed

**Found by.** A tester of the wallet's fixes (a model).

**How it showed.** The firm's bank was suspended, and a second device reached no archive.

**Cause.** A refusal for faulty rows left before the check that other refusals pass.

**Fix.** It passes the same check, and says not to pay the batch another way.

**Tests.** `no_device_calls_a_bill_unpaid_that_is_live_or_may_be_paid` in `crates/cli/tests`.
