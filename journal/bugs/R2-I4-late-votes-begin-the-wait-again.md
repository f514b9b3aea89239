# Late votes began an archive's wait for its turn again

**Found by** a tester of the archives (a model). It came with the wait on the archive's own clock.

**How it showed.** With two archives down, rivals split three to two, and a paused validator voted 1.9 s later. They ended after 3.7 s, since the third archive waited twice. In a larger network it can happen again with each late vote.

**Cause.** A wait was known by the median time of the votes that support the proposal. A late vote moved that, and so began a new wait.

**Fix.** A wait is known by its payment and round. The bundle and round would take less room, but a payment whose round filled later would then be proposed out of turn.

**Test.** `late_votes_do_not_begin_the_wait_for_a_turn_again`.

**Cost.** An entry for each disputed payment, and not each bundle, for a minute. A late voter may refuse the proposal as out of turn, and is asked again a second later.
