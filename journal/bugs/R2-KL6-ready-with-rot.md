# A validator or witness said ready with rot inside a file

- **Found by:** a reader of the journal (a model).
- **How it showed:** a node started with eight rotten entries and was ready at once. An operator who then replaced the other disk would have lost them.
- **Cause:** readiness waited for missing files, but nothing had read the others.
- **Fix:** after a start the scrubber reads the whole log from the disk, 4,096 entries a step. What is damaged is awaited like a missing file. Both nodes are ready only once `Scrubber::is_checked`. Voting does not wait.
- **Rejected:** asking for several damaged stretches at once. The answer could mark whole entries between them as lost.
- **Test:** `a_node_that_starts_with_rot_inside_its_files_is_ready_once_that_is_mended`.
- **Cost:** readiness waits for one reading of the log. By arithmetic that is 5 s for an idle hour, and at least 90 s for a busy one, or as long as the disk needs. Each damaged stretch adds half a second.
- **What no rule can do:** an entry can rot just after it was read. So the manual still says to keep a replaced folder for a while.
