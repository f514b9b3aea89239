# A refill skipped whole records whose bundle was at a validator that was only away

Status: fixed

**Found by.** A tester of the core.

**How it showed.** One archive lost its disk, and a sale's bundle had rotted at the other. Five validators had pruned it, and the sixth was down. With `skip_lost_history = true` the refill skipped the five records that stamp it.
Once the rotten disk was replaced too, no archive confirmed the sale.

**Cause.** [An earlier fix](N-archive-skip-one-at-a-time.md) let a record be passed over when no archive has its bundle. Only a salvage also waited for the validators.

**Fix.** There is one rule for a refill, an old disk and a salvage. A record is passed over for lack of a bundle only once every validator that is not named as gone has been asked for that bundle, and then every other archive again.
A validator gives a bundle only for the seal that stamps it, so the archive reads all that each one retains, on a link of its own (`follow/hunt.rs`).

The first fix waited until the follower had read each log to its end, or stood at something pruned. That still lost a bundle which lay further on in such a log: beyond another bundle that was lost for good, or beyond a record that another archive
was slow to give. No order of the skips could cure it, since two logs can each stand at a bundle that only the other has. The follower's position now plays no part.

**Tests.** `a_refill_skips_no_record_whose_bundle_is_at_a_validator_that_is_away`, and the three that begin `a_refill_skips_no_record_whose_bundle_lies_beyond`: a hole, a lost bundle, and a record that is slow to come.
The script is `storage/skip-of-a-bundle-that-is-away`.

**Cost.** While a bundle is lost, any validator that is down, or withholds its log or a body that it says it has, holds up every skip, until it is named as gone. `/ready` says which.
For each lost bundle, the records that the validators retain and the archive has not taken are read once more, without their bodies. That was not timed on long logs.

**What remains.** A validator that is named as gone is not asked, even if it is up.
