# A refill skipped whole records whose bundle was at a validator that was only away

Status: fixed

**Found by.** A tester of the core.

**How it showed.** One archive lost its disk, and a sale's bundle had rotted at the other. Five validators had pruned it, and the sixth was down. With `skip_lost_history = true` the refill skipped the five records that stamp it.
Once the rotten disk was replaced too, no archive confirmed the sale.

**Cause.** [An earlier fix](N-archive-skip-one-at-a-time.md) let a record be passed over when no archive has its bundle. Only a salvage also waited for the validators.

**Fix.** There is one rule for a refill, an old disk and a salvage. If a record lacks a bundle that no archive has, nothing is skipped until each validator's log has been read to its end or stands at something that is pruned,
or that validator is named as gone. A log that stands at a hole goes on first, since the bundle may lie beyond it.

**Tests.** `a_refill_skips_no_record_whose_bundle_is_at_a_validator_that_is_away` and `a_refill_skips_no_record_whose_bundle_lies_beyond_a_hole_in_another_log`. The script is `storage/skip-of-a-bundle-that-is-away`.

**Cost.** While a bundle is lost, any validator that is down or withholds its log holds up every skip, until it is named as gone. `/ready` says which.

**What remains.** By reading, if one log stands at a bundle that is lost for good, and further on its validator has the only copy of a second, other logs that stand at the second are skipped in the same turn.
