# Liars that hold back the same bodies keep a reader behind the peak

Status: partly fixed

**Found by.** A developer who measured what [the fix for one slow source](N-reader-one-source-paces-a-backlog.md) leaves.

**How it showed.** In virtual time, 150 logs had 2,000 bundles a second. The 29 liars gave bodies quickest, but all held back the same one in 500 for 2.9 s. A backlog of 10 s took 11.4 s to read, so it would never end, which breaks B14.
With no archive it took 17.8 s. It has not been tried with real processes.

**Cause.** A reader looks 2,048 stamps ahead, which is a second of log at the peak. It waits half a second for a body and then asks the next quickest validator, which is another liar. It turned to an archive only after three of those.

**Fix.** In a backlog, an archive is asked as soon as one validator is late, as it already was after a denial.

**Tests.** `reader: liars_that_all_hold_back_the_same_bodies_do_not_keep_a_reader_behind_the_peak` allows 7.5 s, and fails without the fix. `nor_do_they_when_no_archive_gives_those_bodies` is expected to fail.

**Cost.** Archives get more requests from readers that are catching up. One that is late too costs such a reader another half second for that body.

**What remains.** With no archive that gives those bodies, the reader still falls behind for as long as the peak and the attack last. That includes an archive that catches up while the others are down. It reports nothing wrong.
Asking validators by chance, and not by speed, or looking further ahead may end it. Either changes what liars can make a reader fetch or hold, and neither was tried.
