# A resumed reader never confirmed a payment

**Found by** a tester of readers, archives and settlement (a model).

**How it showed.** With one validator down, a reader listed an old payment on four votes, reported the present as past-perfect, and was stopped. The next, started from that time, never met the payment.

**Cause.** A past-perfect time speaks of what is listed, not of what is decided, and a resumed reader goes back only 30 s.

**Fix.** Every 10 s of the log's time, the reader asks the archives about each payment that has waited 5 s and may be final on votes that it has not read or has forgotten.
The past-perfect time stays within 30 s of the last such sweep that was answered. [The choice](../readers/resuming.md).

**Tests.** `crates/reader/tests/reader/resuming.rs`.

**Cost.** While such a payment waits and no archive answers, the past-perfect time stops after 15 to 25 s. Payments are still listed and confirmed.
