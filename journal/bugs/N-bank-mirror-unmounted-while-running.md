# A running bank refilled an unmounted mirror on its data's disk

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The mirror's disk was unmounted under an idle bank. The next scrub filled the bare mount point, and the bank acknowledged deposits with both copies on one disk. When that disk was lost, so were they.

**Cause.** A folder was locked and synced by its descriptor, but listed and written by its path. The two disks were compared only at the start.

**Fix.** Every store checks that a path still leads to the folder that it holds before it lists, opens, makes or removes a file. So the bank stops, and then refuses to start on one disk.

**Tests.** `store: a_folder_that_takes_the_place_of_the_one_in_use_is_not_used` and `storage/mirror-unmounted-while-running`.

**Cost.** Two `stat` calls for each file that is opened. A node whose folder is replaced while it runs now stops.
