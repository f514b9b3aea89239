# An audit on a narrow line dropped the bodies that it had fetched

Status: fixed

**Found by.** [A tester of the core](../testing/core-on-real-lines.md), by reading.

**How it showed.** At 2 Mbit/s an audit passed, but its line carried 19 MiB for a history of 14. In the test below it failed, although every request brought a body.

**Cause.** An audit asks for 64 bodies at a time, for every log at once. If they took over 30 s, or one took over 10 s, it dropped them all and gave up on that source. Another run did the same.

**Fix.** The bodies that have come are kept, and the rest are asked for again for as long as that brings any. One body may take the whole 30 s, if it keeps coming.
A liar could use this to drip its bodies out, so it ends when the log has taken three times as long as a quorum of the others, and at least 15 s longer. That holds with `--cut` too.

**Tests.** `bodies_are_fetched_from_an_archive_whose_every_answer_is_cut_short` fails without the fix. With it, `storage/narrow-line-never-catches-up --audit` passed at 2 Mbit/s, and the line carried the history once.
`a_liar_that_drips_the_bodies_which_only_it_has_is_given_up_with_or_without_a_cut` counts a liar's answers, and fails if a late log is asked again.

**Cost.** A batch of which only a part can be had is asked for once more.

**What remains.** Each log must still get one body in 30 s. With 150 logs and only the largest bundles, that takes 12 Mbit/s. A record, or an archive's page of them, must still come in 10 s.
