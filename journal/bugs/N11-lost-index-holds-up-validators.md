# After a power cut, no validator signed until one archive had built its index (N11)

- **Found by:** a tester (a model). It took 10 s for a million payments, and grows with the whole history.
- **Cause:** an archive served no link until its folder was open, and the newest seals came from the index's checkpoint. That archive was in step before the cut, so [it is not excused](../validators/excused-archives.md).
- **Fix:** before a long replay, the archive reads its journal's files from the last backwards until it has seen every log, and answers that one question meanwhile. That is one file of at most 1 GiB, unless a validator has been down for longer.
- **Tests:** `a_validator_is_told_its_newest_seal_before_a_lost_index_is_built`, `no_seal_is_told_early_beside_a_damaged_journal_that_may_have_a_newer_one`, and `each_logs_newest_seal_is_found_however_far_back_unless_damage_may_hide_one`.

| Other option | Why not |
|---|---|
| A file of heads beside the index | One more thing to lose, and old folders have none. |
| Read only the last megabytes | An entry's start can be found there only by its checksum, and a payer can hide a false one in a payment. |
| Excuse an archive that says that it is rebuilding | It may hold the only newer seal. |

**Left:** if the files that are read are damaged, or a `damaged-` folder exists, the answer still waits for the salvage.
