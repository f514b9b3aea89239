# KC19. An archive stopped for a full disk after there was room again

**Found by** reading the project's own documents (a model).

**How it showed.** A merge of the index fitted on the disk, and its manifest did not. Every later checkpoint failed until a restart, however much room there was by then.

**Cause.** Any failure to write a manifest was kept for good, as a failed sync has to be.

**Fix.** A manifest that finds no room is durably removed, and then the merged layer is. Nothing has changed, so the merge waits for room like any other. A bank's books and a till's takings use the same index.

**Test.** `a_merge_whose_manifest_found_the_disk_full_is_tried_again`, which was expected to fail.

**Cost.** None. A file system that reports a full disk only at the sync still stops the node, since a failed sync cannot be tried again.
