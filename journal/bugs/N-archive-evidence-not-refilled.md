# Replacing the archives' disks in turn lost the evidence against a liar

Status: fixed

**Found by.** A tester of the core.

**How it showed.** Both archives held evidence of a fork, from a posted receipt. Each disk was replaced as documented. Both then listed no evidence.

**Cause.** Archives copied only the receipts that they had taken as votes. A receipt whose payment the logs had confirmed was not among those, and neither evidence nor
the votes that wait to be compared with a log were copied.

**Fix.** `Imported` now pages through all three kinds of entry, with the one cursor. The receiver verifies each. It takes waiting votes only for a confirmed payment, so
they come with a receipt, and a liar can add no more of them this way than by posting receipts. Votes that the sender's logs have passed are left out, since they have
proved true or become evidence. `tallyline_archive_peers_not_copied` is 0 only once all of this is copied.

**Tests.** `evidence_and_votes_that_may_become_evidence_outlive_each_archives_disk_in_turn`, which fails without the fix. The script is `bank/evidence-not-refilled`.

**Cost.** The message `Imported` has two more lists, and ends when its cursor stays the same. A posted receipt with a vote that is ahead of its log can cost the other
archives one more check of those votes.

**What remains.** Nothing known.
