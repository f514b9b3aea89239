# A signed draft can be left on one disk, and a rival signed when that is lost

Status: fixed

**Found by.** A tester of the fix to rival drafts.

**How it showed.** In two ways, each in two runs of two, and never in its control. Both nodes were ready between the faults.

- One bit of the witness's `amendments/signed` rotted. Later the validator's disk was replaced, and it signed a rival of a draft that it had signed.
- `amendment sign` was paused after the witness had the draft and before the validator's disk did. The witness's disk was replaced, and the command went on and signed. Later the validator's disk was replaced, with the same end.

**Cause.** The two copies are compared only at a new link, an amendment or a signing, and a damaged file is taken for an empty one. The command does not ask the witness again after its last write.

**Fix.** A damaged copy is now *lost*, which is not the same as empty. Only a copy with drafts in it mends a lost one. An empty one takes on the loss, so replacing the damaged disk does not hide it,
and `amendment sign` refuses and says what to put back. A running validator compares the two copies every 5 s, and both are read from the disk and not from its cache.
The command signs only once the witness has answered after the last write to the validator's disk. A witness that was replaced meanwhile has broken that link, and the command starts again.

**Tests.** `cli: a_copy_that_rots_or_cannot_be_read_is_mended_while_both_nodes_run`, `with_one_copy_damaged_and_the_other_gone_nothing_is_signed_until_one_is_put_back` and
`a_signer_that_outlives_a_witness_s_disk_leaves_the_draft_on_the_new_one`; `protocol: a_lost_copy_allows_nothing_until_a_copy_with_drafts_is_found`; `known/rot-in-the-drafts` and `known/signer-outlives-a-witness`.

**Cost.** A link to the witness every 5 s, and one more round trip to sign. The file and the witness's answer have another format. A file in an older format counts as damaged, so an upgrade forgets no draft silently.

**What remains.** If one copy is damaged and the other is put back from a backup that has some drafts but not the newest, with no comparison between the two faults, the old copy is believed.
Both disks have then lost that draft, which is beyond what a pair promises. The operator's page says to leave that file out of an older backup, and `amendment sign` then refuses.
