# H11. One liar made audits from every archive fail for good

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A liar's first seal named a predecessor, or it lost one bundle under five seals, of which archives serve four notices. `audit` and `settle` from any archive then failed, blaming the archive.

**Cause.** Any flaw without evidence was taken for the archive's fault.

**Fix.** A flaw that a validator can bring about in an honest archive's copy is a warning, and that log stops there. A quorum of logs must still be whole. A changed or missing record is still the archive's fault.

**Tests.** The end of `each_statement_takes_a_bounded_number_of_new_notices_until_the_log_counts_again`. `reader/five-notices-block-archive-audits` and `reader/first-seal-blocks-archive-audits`: BUG before, ok after.

**Found in review.** A liar's long log still failed every audit from an archive, since the deadline for stragglers was taken for the archive's fault. Slowness is now
among the flaws that a validator can bring about. `reader/long-log-blocks-archive-audits`: BUG before, ok after. `an_endless_log_does_not_hold_up_the_others` pins the kind of flaw.

**Cost.** An archive that withholds bodies from up to n − α logs gets a warning, where it got an error.
