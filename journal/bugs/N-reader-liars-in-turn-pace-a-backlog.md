# Liars that hold back the same bodies keep a reader behind the peak

Status: fixed

**Found by.** A developer who measured what [the fix for one slow source](N-reader-one-source-paces-a-backlog.md) leaves.

**How it showed.** In virtual time, 150 logs had 2,000 bundles a second. The 29 liars gave bodies quickest, but all held back the same one in 500 for 2.9 s. A backlog of 10 s took 11.4 s to read, so it would never end, which breaks B14.
With no archive it took 17.8 s. It has not been tried with real processes.

**Cause.** A reader looks 2,048 stamps ahead, which is a second of log at the peak. It waits half a second for a body and then asks the next quickest validator, which is another liar. It turned to an archive only after three of those.

**Fix.** In a backlog, an archive is asked as soon as one validator is late. And the next validator is drawn by lot, not chosen for its speed, so it is a liar one time in five.
The lot depends on when the body was asked for, which the bundle's maker cannot know. That validator gets twice its usual time, and not half a second, so a second liar costs little.

| Option | 10 s of log, with no archive | |
|---|---|---|
| The quickest next, as before | 17.8 s | Liars choose to be the quickest. |
| **By lot, with a short second wait** | 3.8 s | With two archives it takes 4.2 s. |
| Ask again as soon as a later request is answered | Not built | It would pass this test, but liars who stall the whole link would beat it. |
| Three at once | Not built | Three times the bytes on a narrow line. |
| Remember who was late | Not built | One body would still meet 29 liars in turn. |

**Tests.** `reader: liars_that_all_hold_back_the_same_bodies_do_not_keep_a_reader_behind_the_peak` and `nor_do_they_when_no_archive_gives_those_bodies` allow 7.5 s each.

**Cost.** Archives get more requests from readers that are catching up. A second try may go to a distant validator when a near one would have answered.

**What remains.** The first request still goes to the quickest, so liars cost a reader half a second for each 2,048 bundles. In virtual time it stops gaining at 4,800 bundles a second, where the peak has 2,000.
Halving that first wait gave 7,700 to 8,300. That only moves the number, and makes readers on slow lines ask twice sooner, so it was left out.
`liars_do_not_keep_a_reader_behind_three_times_the_peaks_bundles` is expected to fail.
