# Statements keep their own copy of the log

**Problem.** A statement's cut must extend its predecessor's, and anyone must be able to recompute it. By the next
settlement a validator may be down, may have pruned, or may have forked and now serve only the other side.
Fetching afresh each time would let one validator make an old statement uncheckable.

**Choice.** The folder of statements holds an export, which only grows. A new cut is whatever the export could be
extended to, so "extends or stays put" holds by construction, and the folder can be rechecked with no network.

**Which statement holds a payment.** The first version rebuilt the whole log at the last cut, in memory, and gave each
payment to the cut that first included α of its votes. Every settlement cost the whole history, and a chain at 120,000
payments a second would have outgrown a large machine within the hour. Options, of which only the last was measured:

1. Look only at a window of recent history. That is wrong: payments never expire, so one can be stamped again by validators
   that missed it, or get its last vote, a year later.
2. Keep each account's settled ranges. That is small, but says nothing of the votes so far, and is right only while at
   most β validators lie. Beyond that, drawing up and rechecking should still agree.
3. Keep a sorted file of ids and merge each statement into it. That rewrites 14 GB for each hour of history, every time.
4. Keep a row for every payment that ever had a vote, in an embedded store: settled, or these votes so far.

The fourth was chosen. Keys lead with `issued_at`, which the id commits to, so new rows land past the old ones and most
new payments need no lookup. A statement's rows are one bulk load, which the store commits whole or not at all, with the
statement's number, hash and cut among them. The statement is saved first. So there is no state to repair after a crash:
the index is right for the statement that it names, and catching up is rechecking. `--check` is the same from an empty
index in a temporary folder. Statements' files and hashes did not change, and the old program rechecks the new one's.

**Measured** on 16 cores of a shared machine (load average 66 to 91, so the program got 3 to 5.5 of them), with files in
memory. The history was `cargo bench -p tallyline-audit`'s, 150 validators, settled 2 million payments at a time. Each
run also copied its part from another export, checking it once more, and looked through that whole export.

| History before it | Wall time | CPU a payment | Peak memory |
|---|---|---|---|
| none | 7.3 s | 20 µs | 583 MiB |
| 2 million | 9.4 s | 26 µs | 560 MiB |
| 10 million | 8.5 s | 23 µs | 550 MiB |
| 18 million | 14.9 s | 25 µs | 551 MiB |
| 20 million, and nothing new | 0.3 s | | 17 MiB |

All ten ran at 134,000 to 274,000 payments a second. The index took 42 bytes a payment. `--check` of all ten took 44 s and 614 MiB.

Against a devnet of six validators, `settle` ran with a pause of 3 s while 3 million payments went through. The shared machine
carried only about 55,000 a second. Each run took at most 6.6 s and 247 MiB, and 11 to 18 µs of CPU a payment. The 17
statements rechecked, and held the 2,999,003 payments that an audit confirmed.

Following a live network at its peak was not measured, nor an index too large for the page cache, nor payers who lie about
`issued_at`, who would cost a lookup for every payment and more compaction.

**Wrong guess.** That looking up a new id would be free, since the filter answers. With sixteen threads on the store's
locks it took about 4 µs. The index now knows its newest `issued_at`, and asks only about payments that are no later.

**Final, but in no cut.** A check from outside had two validators fork while two honest ones were down. Payments of
that time were confirmed on forked votes, so no reader re-sent them, and they stayed pending at every cut: 80 credited
payments were in no statement. Now the settlement asks the archives for receipts. Asking about every pending payment would
put all those in flight at the cut into the statement, at up to 16 kB each, so it asks only about those a second old.

A dead payment would be asked about for ever, and the index does not know rivals. So the archives are asked for a proof of
death too, and one that verifies ends the asking. The payment's votes are kept all the same, so no statement depends on it.

**Checked by** `statements.rs`, `books.rs` and `money.rs` in `crates/audit/tests/audit`, and by
`crates/cli/tests/end_to_end/settling.rs`, which kills settlements and damages the index. Counting an imported payment a
second time, and skipping the lookup for a payment exactly as new as the newest, were planted, and each failed `money.rs`.
By hand, five of the statements above were drawn up again through 20 kills at random times, four of them after the statement
was saved. The files were the same to the byte.
