# A signed draft can be left on one disk, and a rival signed when that is lost

Status: open

**Found by.** A tester of the fix to rival drafts.

**How it showed.** In two ways, each in two runs of two, and never in its control. Both nodes were ready between the faults.

- One bit of the witness's `amendments/signed` rotted. Later the validator's disk was replaced, and it signed a rival of a draft that it had signed.
- `amendment sign` was paused after the witness had the draft and before the validator's disk did. The witness's disk was replaced, and the command went on and signed. Later the validator's disk was replaced, with the same end.

**Cause.** The two copies are compared only at a new link, an amendment or a signing, and a damaged file is taken for an empty one. The command does not ask the witness again after its last write.

**Fix.** None yet. To try: compare the copies as the log is scrubbed, refuse to sign while one is damaged and the other missing, and merge with the witness once more before signing.

**Tests.** `known/rot-in-the-drafts` and `known/signer-outlives-a-witness`, which are expected to fail.

**Cost.** None.

**What remains.** All of it. Two rival amendments take effect only if more than β validators sign both, by this bug or by lying.
