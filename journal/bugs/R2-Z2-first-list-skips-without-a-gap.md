# A delivery node that first heard the archives late showed no gap

- **Found by:** a tester of [R3's fix](R2-R3-delivery-node-skips-without-a-gap.md) (a model).
- **How it showed:** the node started while it reached no archive. Its streams never named five payments of that time, and had no `gap`.
- **Cause:** an archive's first list has only what is recent.
- **Fix:** a first list that comes late counts as a skip, under R3's rule.
- **Test:** `an_archive_that_is_first_heard_late_leaves_a_gap_unless_others_were_followed`.
