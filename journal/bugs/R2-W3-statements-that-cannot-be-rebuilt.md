# A bank deleted a statements' index that it could not rebuild

**Found by** a tester of the operator's tools (a model). It is Q2's mistake in a second place.

**How it showed.** A bank whose journal had lost an old record still gave statements. After one passing read error in `statements`, or the upgrade from `5de9e3f4`, it never gave one again.

**Cause.** Two places deleted the index without asking whether the journal was whole. The task that records the ends of old statements also stopped for good at the lost record.

**Fix.** `JournalReader::check_whole` now comes before the books or the index are given up. If it fails, the index stays, and each request tries it again.
One of `5de9e3f4` then gets its two new tables in a single load, with checksums that are worked out from its own lines. It does not say which lines are of format 1,
so their last time is taken from the records that are left. The task passes over a lost record, and its `Unrecorded` order reaches as far as the index has booked.

**Tests.** The two in `crates/bank/tests/service/lost_record.rs`. Both failed without the fix.

**Cost.** A rebuild of the index reads the journal twice. An index that had not got past the record before it was lost never can, and that bank needs a restore to give statements.
