# With a full disk, a validator copied from its witness before it pruned, and exited at every start (N10)

- **Found by:** a tester (a model), and by the story `full-disk-is-pruned-by-a-validator`, which failed whenever the kill left an entry at the witness alone.
- **Cause:** the two logs were made equal before anything else, and that needs a write. Pruning needs the archives' word, and they were let in only afterwards. By reading, a full witness that lacked an entry was stuck in the same way.
- **Fix:** the comparison copies no tail to a disk that is below its reserve. The validator then serves what both copies hold, votes on nothing, and prunes both. When the tail has been copied, it starts again in the same process.
  It tells clients where the longer log ends, and takes a seal from the part that it lacks for no sign of amnesia.
- **Test:** `a_full_disk_that_lacks_the_last_entries_is_pruned_before_they_are_copied`, for either disk.

| Other option | Why not |
|---|---|
| A spare file that is deleted when a write fails | The tail can be 60 MB, for each of 300 processes of a large devnet. Old folders have none, and whatever filled the disk can take the space. |
| Prune what the witness still holds | Until the archives have it, that leaves one copy. |
| Prune as far as the archives' newest seals | That answer is not about what is durable or undamaged, and archives that are behind need the validator to serve them. |
| Go on as a running validator with no room | Its log may not change once it runs, and a witness that is ahead then looks like a second copy. |

**A wrong guess.** The first version dropped every event from clients. That also dropped the channel for their answers, which ended each link's task before an archive could say what it held.

**Left:** a copy that lacks more than 16 entries is resynced as before. It first drops what the other has pruned, and fails if that is not enough.
