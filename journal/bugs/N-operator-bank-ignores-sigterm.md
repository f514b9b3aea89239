# A bank did not stop on SIGTERM while it rebuilt its books

Status: fixed

**Found by.** A tester of the operator's tools, by reading.

**Cause.** The rebuild ran to the journal's end before the bank first looked for a signal.

**Fix.** It looks between two writes of the books. The next start goes on from the last.

**Tests.** `bank: a_bank_that_is_told_to_stop_does_not_finish_rebuilding_its_books`.
It fails when the replay does not look for a stop.

**Cost.** None.
