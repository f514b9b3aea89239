# A validator that had signed an amendment did not start while its witness's disk was full

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** `money/full-witness-after-an-amendment`: the validator said `replaying the log` for ever, and pruned nothing, so no room was ever made.

**Cause.** A start waited until the amendments were on both disks, and the file of drafts was written again even if nothing was new.

**Fix.** Drafts that are saved already are only synced. And a start now waits only until all that the witness has is in effect, so an amendment that either disk
cannot save does not hold it up. The validator warns and keeps trying. It still acknowledges an amendment, or signs one, only once both disks have it.

**Tests.** `service: merging_drafts_that_are_saved_already_writes_no_file` and `cli: a_validator_starts_with_an_amendment_that_it_or_its_witness_cannot_save`.

**Cost.** The last message of an exchange of amendments may now be `false`.
