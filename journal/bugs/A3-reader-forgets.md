# A3. A reader listed a confirmed payment as pending again, and widened its range

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With `--memory-mib 16` and 16 s of load, a payment that `follow` had confirmed was sent to a validator that had missed it.
`follow` listed it as pending, and confirmed it again with a wider range. The documents admitted this, and three checkers excused it.

**Cause.** The rows that say "this payment is decided" were dropped when memory was full, or after twenty minutes.

**Fix.** They go to a sorted table in scratch files instead (`view/past.rs`, `--scratch`), which is consulted for any payment that is not newer than
all of them. The files have no names, so nothing is left after a kill. If they cannot be written or read, the reader stops with an error and reports
nothing more. A confirmed payment's row is now also kept if it is dated far ahead. Merged ranges for each account would have been smaller, but cannot tell a
payment from its rival, and say nothing of the dead. The exemption is gone from the documents, the simulator, the lab and the black box, and the lab's
census no longer sets repeats aside.

**Tests.** `a_confirmed_payment_is_never_listed_again_however_little_memory_there_is` and `a_reader_whose_scratch_folder_fails_says_no_more`; the property test
`a_reader_that_starts_late_jumps_forgets_and_imports_never_overclaims` now allows nothing but a narrower range after a verdict.
`reader/reader-forgets-confirmed-payment` and `promises/reader-forgets` showed the bug, and now pass.

**Cost.** About 25 bytes of disk for each decided payment, for as long as the reader runs, which is 260 GB a day at the peak, and as much again while files
are merged. Each second's rows are sorted and written on the deciding thread; that was not timed at the peak. `Reader::next` can now fail.

**What remains.** Two cases repeat a line without taking back a confirmation. A payment that was forgotten *undecided* is listed as pending again. So is a dead one that is dated over a minute ahead, for
which only liars vote, once 4,096 such are remembered.
