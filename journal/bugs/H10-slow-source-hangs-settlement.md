# H10. One slow liar or archive hung `audit` and `settle`

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A validator or an archive gave one true record every 8 s, or answered each question after 9 s, and there was no result in a minute. One liar and one slow honest validator
made every settlement fail, and none kept its progress.

**Cause.** Only a whole round had a deadline, and only once a quorum had finished, which counted logs that had failed.

**Fix.** Each source must keep a pace of 1,000 records a second, with 5 s of grace, or the next is asked. If all are slower, they are tried again with more patience. A source that is slow with
bodies is asked last. Only whole logs start the deadline, and a run that fails keeps what it got. An archive that averages over 50 ms an answer about stuck payments is asked no more in that run.

**Tests.** `a_source_that_drips_is_left_for_the_next_with_or_without_a_cut` and `an_archive_that_dawdles_is_left_for_the_next`. `reader/archive-stalls-settlement`, `reader/liar-stalls-audit-of-a-cut`,
`reader/archive-stalls-lookups` and `reader/slow-validator-and-liar-block-settlement`: BUG before, ok after.

**Cost.** A source that gives under two records a second is given up. A slow validator's log ends where the archives' copies do.

**What remains.** A liar that keeps just to the pace still costs 1 ms a record, 5 s for each 64 bodies, or 100 ms a stuck payment.
