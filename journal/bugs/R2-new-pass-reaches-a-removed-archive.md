# A delivery node or a terminal showed a removed archive a good pass

- **Found by:** a tester of the fix of [KS1](R2-KS1-removed-node-uses-passes.md) (a model). The report was lost, and a fixer (a model) worked the fault out from an unfinished fix.
- **How it showed:** a listener took the removed archive's place. Delivery nodes that had been paused during the removal showed it two passes that opened the other archives. A terminal that was made after the removal showed it one.
- **Cause:** a client learned a pass's removals only when its bank gave it that pass. A terminal is handed its first, and a delivery node forwards those of others.
- **Fix:** every pass leaves through `Amendments::show`, which learns the removals first. It also remembers nodes that were added and removed since the start. Only a test of the library showed that gap: two running tills and the banks leaked nothing in one try.
- **Test:** `a_pass_that_was_handed_over_goes_to_nodes_only_once_its_removals_are_known`, `a_pass_from_after_an_unknown_removal_goes_to_no_archive` and `a_node_that_was_added_and_removed_since_the_start_is_shown_no_pass`.
- **Cost:** a delivery node that cannot learn the removal answers such a pass with 503.
