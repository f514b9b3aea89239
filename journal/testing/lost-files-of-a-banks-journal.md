# Lost files of a bank's journal

Tried on `04d10aa2`, on an overloaded machine. Real load grew a bank's journal to three files. A bank then ran alone on copies of it, so its starts and repairs were judged, and not its limits.

## Found

The mirror of a running bank loses its two oldest files, and `orders` is whole. The scrub restores the first. It counts the second as damaged in both copies, and a second round does not repair it either.
Once `data` is lost too, the bank does not start. A repair opens the logs again, and `pair_at` then knows only the files that the mirror has.
It showed in three runs of three. With one file lost, both runs passed.

## Held

Each once:

- With the middle file gone from both copies, a bank starts on its books, counts the file as lost, and fills a new mirror. Without books it refuses, also with half of that file put back. A whole backup cures it.
- A zeroed first sector in the only copy is carried to a new folder, and a shorter backup then mends the whole file.
- With the newest file gone from both it refuses, with or without books. So it does without the oldest, though the guide says that a bank goes on after damage to an old file. [Fixed](../bugs/N-bank-oldest-file-gone.md).

`money/recovery` passed all 18 procedures, and the money added up after 24,833 payments. It took 607 s under a load average of 100 to 240, which is more than the 600 s that `reproductions/run` allows.

## Leads

- By reading, `pair_at(0)` panics if the file that drops out of the mirror's list is the oldest. The same fix ends that.
- The scrub's rest is 19 times its last step, including the wait for the journal's lock. That may be why a bank that was restarted just after heavy load ended no round in 200 s.
- Archives that were killed with fresh damage began to salvage at their next start, as the guide allows. With the same bundle damaged in all, none was ready again, and no validator pruned in 40 s.
  So it was not tried whether a serving archive passes over damage that the validators have pruned, while one of them is away.
- By reading, an archive that is not ready for a hung disk also refuses the answers that need readiness, though the record of that fix says that it still answers.
- The end of a pay-back, `status` of a replaced bank, and the fixes for slow clocks and skips were only read.
