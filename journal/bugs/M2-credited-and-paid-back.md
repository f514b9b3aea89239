# M2. A bank both credits a payment and pays it back

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** 700 was made from nothing in five ways: one start before the disks were mounted, a new journal under a slow clock, a gateway
that held a signed pay-back until after a restore, archives that had skipped history, and a snapshot of both disks.

**Cause.** A bank that might be on an old journal decided from its clock, its files' birth times and the archives' silence.

**Fix.** Openings and pay-backs each need a [marker](../banks/markers.md) that validators have confirmed, and a bank can sign one only if it knows
all before it. The fingerprints, the journal's date and the questions to every archive are deleted. If markers are lost with the archives' history, the operator orders a skip,
and payments that may have gone back are held.

**Tests.** `crates/bank/tests/markers.rs`, with `no_payment_is_both_credited_and_paid_back_whatever_is_restored`; `bank: a_bank_whose_markers_are_lost_waits_for_its_operator_and_then_holds_what_may_have_gone_back`;
`crates/cli/tests/end_to_end/restoring_banks.rs`. `bank/start-without-disks`, `bank-clock`, `held-pay-back`, `skipped-pay-back` and `snapshot-of-a-bank` show the bug before
the fix and pass after it.
The rules were taken out by hand, one at a time: that an undecided marker holds its payment, that a confirmed one sends it back, and that a skip holds older payments. Tests in
`markers.rs` failed for each. Five of `restoring_banks.rs` fail for a bank that heeds only its own journal. No test failed without the rule that a receipt counts only at the top of the line,
so `a_receipt_opens_nothing_below_a_marker_that_may_yet_be_confirmed` was added, which does.

**Cost.** A bank needs a quorum to start and to take an order, and each takes a round trip more. Pay-backs go one to a round trip. Validators remember one more account
for each bank, and logs, audits and statements count its markers. The journal and the books have a new format, and the API has two new orders. A bank that has lost both disks
and its markers no longer credits a payment whose receipt is posted later: it holds it.

**What remains.** A payment can stay uncredited if its marker is split and liars hide the votes that killed it.
