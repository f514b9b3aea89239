# M3. A bank that was merely moved serves nobody while one archive is down, and strands a payment

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With its folders copied to new disks and one of two archives down, a bank answered 503 for as long as it was watched. A payment to an
account that was not open, made during the move, was credited to nobody and never went back.

**Cause.** Copied files counted as a restore. The bank then needed every archive's word on each older payment, and paid none of them back.

**Fix.** A moved bank signs its next [marker](../banks/markers.md) as at any start, and its receipt shows that the journal is current. Nothing depends on when a payment was made.

**Tests.** `cli: a_bank_that_was_moved_needs_one_archive_and_neither_a_gateway_nor_its_operator`. The black box no longer excuses a new or restored bank for keeping such a
payment. `bank/one-archive-stops-a-bank` and `bank/stranded-payment` show the bug before the fix and pass after it, unchanged.
The Rust test fails if the bank is made to wait for every archive, and also if it keeps payments from before its start.

**Cost.** That of [M2](M2-credited-and-paid-back.md).
