# Validators connected to each other

- **Found by:** a tester of the fixes to drafts (a model).
- **How it showed:** after a `publish` that reached four validators, all four dialled a fifth, which breaks B13. They also called each other while most archives were away. And a draft took effect after `publish` had said that it had lapsed.
- **Cause:** the fix of KS3 had validators finish a draft among themselves, with ten minutes more for each signature. The fix of S5 had every program ask validators for amendments.
- **Fix:** that half of KS3's fix is undone, and a validator's `Amendments` ask no validator. Its witness still may.
- **Test:** `validators_call_no_other_for_an_unfinished_draft_or_for_want_of_archives`.
- **Cost:** a part of [KS3](R2-KS3-abandoned-draft-never-lapses.md) is open again.
- **Afterwards:** a tester of this fix (a model) found two faults, [Q7](R2-Q7-validator-calls-others-for-a-key.md) and [Q6](R2-Q6-validator-never-learns-a-key.md).
