# Rot in an open bundle stopped an archive at every start

Status: fixed

**Found by.** A tester of the core.

**How it showed.** One bit was flipped in the bundle of a split double spend. The archive stopped at each of ten starts, though the other had a whole copy.

**Cause.** Every start reviews the open bundles, and a failed read ended the process before the scrubber had got that far.

**Fix.** Whichever part of a running archive meets damage, all stop as before. The archive then raises its alarm, makes one attempt to mend the entry from the others, and starts again in the same
process if that works. Putting the review off instead could have left a payment out of a feed with no `horizon`.

**Tests.** `rot_that_the_writer_meets_before_the_scrubber_is_mended_without_an_exit`. The script is `storage/rot-in-an-open-bundle`.

**Cost.** It serves no HTTP while it mends, which takes one pass over the names in its index.

**What remains.** If no other archive gives the entry, it still exits and names the salvage. A later start tries again.
