# A validator did not mend its record of drafts behind a symbolic link

- **Found by:** `a_copy_that_rots_or_cannot_be_read_is_mended_while_both_nodes_run`, which plays a bad sector with a link to a file that reads with `EIO`. The machine was overloaded, but the validator's log showed the same failed write every two seconds.
- **Cause:** 68ac972c made `write_atomic` write through a link, for the outputs that users name. Nodes shared that function, so the validator tried to make its new file beside the link's target.
- **Fix:** a node's amendments and drafts go through `file::replace`, which replaces whatever has the name, as before.
- **Rejected:** another way for the test to play the bad sector. A file that is mended because it is unusable should not depend on where it leads.
