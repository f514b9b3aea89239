# Moving an archive voided every pass, and removing one twice revived them

- **Found by:** a tester of the fix of [KS1](R2-KS1-removed-node-uses-passes.md) (a model). The report was lost, and a fixer (a model) worked the fault out from an unfinished fix. The fixer found the revival.
- **How it showed:** after `--add` had twice named a listed archive, a pass got 401. And a pass that a removal had voided got 204 after `--remove` named that key again, with `--version 3`.
- **Cause:** only a node's newest amendment is kept, and the count of removals took each earlier version for one. It left out other roles, and `propose` calls an unlisted node a gateway.
- **Fix:** a node counts ⌊version / 16⌋ in any role, and one more while it is a removed archive or delivery node. Validators sign no draft that lowers that, and `propose` skips to a version that does not.
- **Test:** `crates/protocol/tests/removals.rs` and the SDK's `pass.test.ts`.
- **Rejected:** voiding only while some node stands removed. A return then revives passes, and after any removal each move still voids them. Counting only standing removals lets a return cancel another node's removal.
- **Still open:** a node's sixteenth version voids passes even if it is only a move, and clients then fetch new ones. `the_sixteenth_move_of_one_node_voids_no_pass` is expected to fail.
