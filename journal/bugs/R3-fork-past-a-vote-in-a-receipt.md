# A restored validator forked past a vote that every archive held

**Found by** a tester of the core (a model), on real processes.

**How it showed.** The archives' lines to a validator stalled, and a receipt with its vote reached them by a delivery node. Both of the validator's disks were put back. Every archive answered its question, it signed on, and the archives convicted it with that very vote.

**Cause.** The question was about the newest seal. An archive keeps a vote that is ahead of the log in order to accuse, and never showed it.

**Fix.** Before an archive's first answer counts, the validator also asks for the newest such vote, and compares it with its log as it does a seal. It asks for the vote first, since the archive stops showing a vote once its log has passed it.
An archive that is building its index answers from the files that it reads for the seals. If the indexed part has a later vote, it does not answer until the index is open.

**The upgrade decided the spelling.** Validators are upgraded before archives, and banks do not upgrade together.

| Spelling | What goes wrong |
|---|---|
| A new kind of question | An old archive hangs up. Taking that for "no vote" would take every failure for it too. |
| A new kind of answer to the old question | An old validator cannot read it. After a power cut it would wait for the archive, which waits for its log. |
| The old question, with bit 15 of the index set | An old archive answers that it has no seal of such a validator. This was chosen. |

**What remains.** A retired key's vote [is ignored](R3-retired-keys-vote-kept-a-newcomer-waiting.md). An archive of an earlier release shows no vote. One that builds a lost index reads back only until it has seen every log, so until the index is built it misses a vote in an earlier file that the log has still not reached.

**Cost.** One more small question at each start, in the same round trip, and one new message. A validator whose key has signed a vote elsewhere now halts at its next start, if an archive holds that vote.
One test of `settle` forged such a vote and then restarted the honest program, so it now pauses that validator instead.

**Tests.** `a_vote_in_a_receipt_stops_a_validator_whose_disks_both_went_back` in the end-to-end tests, and `a_vote_from_a_receipt_is_found_and_one_that_only_the_index_has_is_not_denied` in the archive.
