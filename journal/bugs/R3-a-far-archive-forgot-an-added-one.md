# A restored archive on a slow line never awaited an added archive

- **Found by:** a tester who followed up leads (a model).
- **How it showed:** It was ready with nothing left to copy, the other's disk was replaced, and the only evidence against a liar was lost.
- **Cause:** An asking for amendments that timed out counted as done.
- **Fix:** `/ready` and the end of a refill wait until 2β + 1 validators have given all their amendments. A validator gets up to 8 s for that, where it had 1 s. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `an_archive_is_not_ready_until_validators_have_said_which_archives_there_are`.
- **Cost:** None beside a quorum of validators.
