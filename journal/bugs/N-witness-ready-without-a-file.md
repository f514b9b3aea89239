# A witness or validator was ready before it had copied a lost file again

Status: fixed

**Found by.** A tester of [the mark of a log's start](../testing/start-mark-and-a-till-that-gives-way.md).

**How it showed.** A witness started without the oldest file of its log, and both nodes were ready at once. The operator then replaced the validator's disk, which had the only copy. The validator never started again.

**Cause.** Readiness compared only the ends of the two logs. A lost file was left to the scrubber, which copies a few megabytes at a time, and may take most of the retention time to come to a later file.

**Fix.** At its start a node reads the end of each file, to see whether it reaches the next. It asks the other copy for the entries between before any others, and is not ready until each is copied, pruned,
or lacking there too. A validator used to stay silent about entries that it could not give, and now tells its witness with `Lacks`. Voting does not wait for any of this.

**Tests.** `a_node_that_starts_without_some_files_is_ready_once_it_has_all_that_the_other_can_give` fails without the fix. There are also `a_lost_file_is_no_longer_awaited_once_it_is_pruned_or_was_copied_before_a_restart`
and `store: the_records_of_files_that_are_lost_or_cut_short_are_listed`. The script is `storage/ready-without-its-oldest-file`.

**Cost.** The node is not ready for 8 s or more for each lost file of 128 MiB, and other repairs wait that long. Every start reads about one entry of each file. The witness's link has one more message.

**What remains.** Readiness says nothing of rot inside a file, so [the guide](../../docs/recovery.md#a-lost-disk) says to keep a replaced folder. A read that fails at the other copy counts as a lack there,
and only the scrubber's pass asks again.
