# A witness that cannot read its drafts keeps its validator from starting

Status: open

**Found by.** A tester of the fix to rival drafts.

**How it showed.** Reads of the witness's `amendments/signed` failed with `EIO`, and the validator was restarted. Its own copy was whole. It did not vote for the 30 s that it was watched, and said that it was replaying its log.

**Cause.** `drafts::load` mends a file with a bad checksum, but passes on any other error. The witness then drops the link, and the start waits for the two copies to be compared.

**Fix.** None yet. To try: name the error in `/ready`, and take such a file for damaged once [a damaged file is no longer taken for an empty one](N-amendment-draft-on-one-disk.md).

**Tests.** `known/unreadable-drafts-stop-a-validator`, which is expected to fail.

**Cost.** None.

**What remains.** All of it. By reading, the validator's own file does the same.
