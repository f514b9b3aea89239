# An archive let validators prune what it knew to be damaged

Status: fixed

**Found by.** A tester of [the operator's procedures](../testing/operators-skips-and-alerts.md), by reading.

**How it showed.** Every archive raised its alarm about one bundle that the validators still had, and went on telling them that it held their whole logs. They pruned the last whole copies.

**Cause.** Its word came from the logs' lengths alone, and the scrubber mends only from other archives.

**Fix.** Its word for a log stops before the first record that is damaged or stamps a damaged bundle, of those that the validator says it still has. Until it knows which that is, its word is 0. A salvage then gets the entry from the validators.

**Tests.** `an_archive_lets_no_validator_prune_a_bundle_that_it_knows_to_be_damaged`, the same for a record, and `money/damage-is-pruned`.

**Cost.** Validators that need this archive for their majority keep their logs from there on, until it is mended or salvaged. While it has damage, it opens a link to each validator every 5 s.

**What remains.** Damage counts from when the scrubber finds it, even if a question met it earlier. A majority of other archives can still allow the pruning, as they should.
