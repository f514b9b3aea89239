# A split vote waited a second for each absent archive

**Found by** a tester of readers, archives and settlement (a model).

**How it showed.** With 7 neighbours of 15 archives down, some endings took over 5 s.

**Cause.** An archive that was d places behind waited d seconds, with no bound.

**Fix.** The first still has a second to itself. All the others come one by one within the next. With up to three archives nothing changes.
A validator of an older release refuses such a proposal as `OutOfTurn`, and the archive repeats it.

**Test.** `any_number_of_archives_come_one_by_one_within_two_seconds`.

**Cost.** When the first is down, the others come closer together, so more of them propose and a round is likelier to split. Their distance doubles in each round.

## With clocks 4 s apart

**How it showed.** One archive of three was up, and one validator was down. One clock was 2 s slow and the rest 2 s fast. Endings took 6.3 s.

**Cause.** The wait began at the median time of the support, by the fast clocks, and ended on the slow one, which the quorum needed.

**Fix.** A validator that is shown its own vote of the round before counts from that, if it is earlier. An archive counts the wait on its steady clock as well, and if that runs out first, it shows each validator its vote.
Endings then took 2.5 s. A lying archive gains nothing by getting votes early, since it could already make the median early in that way.
Having validators remember when they first saw each proposal would also do, but a liar could fill that memory.

**Tests.** `clocks_that_are_four_seconds_apart_do_not_lengthen_the_wait_for_a_turn` and `a_validator_that_is_shown_its_own_vote_counts_the_wait_on_its_own_clock`.

**Cost.** Such a proposal shows a quorum's votes, about twice as many. A validator of an older release refuses it until the old time, and the archive repeats it each second.
