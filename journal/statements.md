# Statements keep their own copy of the log

**Problem.** A statement's cut must extend its predecessor's, and anyone must be able to recompute it. By the next
settlement a validator may be down, may have pruned, or may have forked and now serve only the other side.
Fetching afresh each time would let one validator make an old statement uncheckable.

**Choice.** The folder of statements holds an export, which only grows. A new cut is whatever the export could be
extended to, so "extends or stays put" holds by construction, and the folder can be rechecked with no network.

**Which statement holds a payment.** Options, neither measured:

1. Rebuild the log at each cut and subtract. For k statements that is k audits.
2. Rebuild once, at the last cut. Each vote has a sequence number, so it is known which cut first includes it, and
   a payment belongs to the cut that first includes α of its votes, or to an earlier statement with its receipt.

The second was chosen. Drawing up and rechecking are the same function, so every settlement also rechecks all
those before it.

**Final, but in no cut.** A check from outside had two validators fork while two honest ones were down. Payments of
that time were confirmed on forked votes, so no reader re-sent them, and they stayed pending at every cut: 80 credited
payments were in no statement. Now the settlement asks the archives for receipts. Asking about every pending payment would
put all those in flight at the cut into the statement, at up to 16 kB each, so it asks only about those a second old.

**The cost, not solved.** Each settlement audits the whole history, in time and in memory. Payments never expire,
so "no earlier statement holds it" needs either the history or a durable set of settled ids and of the votes still
pending. That checkpoint is the next thing to build; without it a chain at 120,000 payments a second outgrows a
large machine within the hour.

**Checked by** `crates/audit/tests/audit/statements.rs`, and `money.rs` with ragged cuts and imported receipts.
Counting an imported payment a second time, planted, failed on the first case.
