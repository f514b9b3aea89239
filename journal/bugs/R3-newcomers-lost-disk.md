# A newcomer's lost disk broke its log for good

**Found by** a tester of the core (a model), on real processes.

**How it showed.** A seat passed on under load, and the newcomer lost its validator's disk before the archives had the old log's end. It started on an empty folder, was ready, and voted.
But no archive or audit could follow its log any more. With one other validator down, an audit called payments with receipts `pending`.

**Cause.** The file `handover` has the only signatures on the inherited entries, and it was on one disk. The witness refilled the log, the validator served the unsigned entries as pruned, and a reader cannot pass a missing record.

**Fix.** The file is on both disks, like all else that a validator cannot make again. Each comparison with the witness ends by comparing the file's checksum over a link of its own, and whichever end lacks it gets it (`validator/src/server/handover/second_copy.rs`).
That comes before the validator signs and before the witness turns ready. It stops once the log has no inherited entry left.

Saying "not ready" without the file was the smaller change. It would have turned a fault that one disk should survive into a call to the old operator, who may have destroyed its folder.

**Cost.** While a log has inherited entries, each reconnection reads the file at both ends: 66 bytes an entry, or 47 MB for an hour at the peak (by arithmetic). Such a validator waits for a witness of this release, which the manual has always had upgraded first.

**Test.** The story `a-seat-passes-from-a-holder-that-hears-nothing` empties the validator's disk, the witness's and the validator's again, and then reads the inherited log.
