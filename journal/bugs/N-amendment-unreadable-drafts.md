# A witness that cannot read its drafts keeps its validator from starting

Status: fixed

**Found by.** A tester of the fix to rival drafts.

**How it showed.** Reads of the witness's `amendments/signed` failed with `EIO`, and the validator was restarted. Its own copy was whole. It did not vote for the 30 s that it was watched, and said that it was replaying its log.

**Cause.** `drafts::load` mends a file with a bad checksum, but passes on any other error. The witness then drops the link, and the start waits for the two copies to be compared.

**Fix.** A start waits only for the amendments in effect, since no vote depends on a draft. A file that fails with `EIO` counts as [damaged](N-amendment-draft-on-one-disk.md), and is made again from the other copy.
Any other error, at either disk, leaves the file alone. The validator logs it, `amendment sign` refuses with it, and the witness does not turn ready.

**Tests.** `cli: a_validator_votes_while_either_copy_cannot_be_opened` and `a_copy_that_rots_or_cannot_be_read_is_mended_while_both_nodes_run`; `known/unreadable-drafts-stop-a-validator`.

**Cost.** A validator on a new disk can be ready before it has the drafts. Its witness is not, and the procedure waits for both.

**What remains.** If the validator's own file stops opening while both run, the witness stays ready until their next connection about the log. Nothing is signed meanwhile.
