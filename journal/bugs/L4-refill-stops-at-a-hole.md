# L4. After one hole, replacing an archive's disk lost all later history

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Both archives had skipped one damaged bundle. After one new disk at a time, neither had any of 20 later sales.

**Cause.** A refill waited at the other archive's hole. `skip_lost_history` then jumped to what the validators retained, and asked no archive.
A salvage with that option likewise dropped every damaged stretch, even one that another archive had.

**Fix.** The archive decides what to skip (`archive/src/follow/skipping.rs`). When a log has stood still for 2 s at a record that its
validator has pruned, or that a damaged journal lacks, it asks every other archive for the first record that it holds from there on. The log
goes to the lowest that anyone offers, the damaged journal included. If any archive does not answer, nothing is skipped, and `/ready` names it.

At first an archive that was itself held up in a salvage offered nothing of what was still only in its damaged journal, and the other skipped
that for good. It now offers every whole record that waits there, and the other waits until it is served
(`nothing_is_skipped_that_another_archive_has_only_in_its_damaged_journal`, which failed before).

**Tests.** `a_refill_skips_only_the_hole_that_the_other_archive_has` and `a_salvage_that_may_skip_still_takes_what_the_other_archive_has`.
`storage/refill-stops-at-a-hole` went from BUG to ok.

**Cost.** One new message (`FirstHeld`). Each hole takes 2 to 3 s, and in a salvage perhaps another pass. An archive that is down, or that claims
a record and withholds it, holds up the skipping until the operator takes it out of the network file.

**What remains.** A record that one archive has without its bundle is not offered, so another may skip it though it has the bundle. The first still
gets it whole. The log of a validator that is gone for good is copied past a hole only once [the operator names it as gone](N-archive-skip-with-a-validator-away.md).
